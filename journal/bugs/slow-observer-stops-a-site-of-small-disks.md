# A slow observer with a large disk filled the cards of the boats
- State: fixed
- Kind: hang
- Case: `posts/slow-observer-stops-a-site-of-small-disks`
- Found by: a tester (a model)
- Test: `TestFullDisksDoNotWaitForAnObserverThatIsBehind` in `internal/protocol/ledger`

**How it showed.** Three boats had small cards and fast links, and an observer had a large disk behind 25 packets a second. The post stopped at 64,800 updates, and refused orders.

**Cause.** The observer's disk gave the site room for two copies, so each boat waited for a second copy that would never keep up.

**Fix.** A tablet whose disk is full leaves out the room of each observer that answers and lacks the segment. It still goes over a mere quota.

**What it cost.** Such a segment may be on the post alone until the observer has fetched it, as on a site with no large tablet. The status warns of that.
