# The post accepts nothing while its only second witness refills an old disk
- State: open
- Kind: hang
- Case: campaign seed 2251799813685961
- Found by: the campaign
- Test: `test/open/links/post-waits-for-a-second-witness-to-catch-up.py`

**How it shows.** Tablet 2 returns with an old disk at 16 s, under a load that is faster than its one link. At 26 s a witness dies for good, which leaves one tablet that is up to date. The post accepts nothing until 41 s, and says why. That breaks `delay`, since the load then fits. It did so on seven of eight other seeds.

**Cause.** A tablet catches up before it gives receipts, and this one uses its whole link to do so. The site's observer is no cause: with that node off, six of eight seeds fail alike.

No faster refill can help: 5,060 packets at 400 a second take 12.7 s, and 5 are allowed.

**Why it is open.** A receipt from a tablet that has not caught up would break the rule that such a node does not vote. The checker takes any two tablets with working disks for enough. To teach it otherwise would be a new excuse, which needs a bound on the refill and a second reader.
