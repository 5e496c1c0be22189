# With a copy of the post running, both pages gave the wrong cure
- State: fixed
- Kind: wrong
- Case: P4
- Found by: an independent tester (a model)
- Test: `TestAPostThatAcceptsSaysToStopItsCopy` in `internal/host/overview`

**How it showed.** The copy said that the two had stopped each other while the other was accepting. That one gave the cure for a tablet.

**Cause.** The copy went by having been outbid, which stays true after the other has won.

**Fix.** A copy that hears a confirmed post says to stop this one. The post that accepts says to stop the other.

**Cost.** None that was measured.
