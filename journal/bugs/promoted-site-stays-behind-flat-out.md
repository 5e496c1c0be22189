# Flat out after a promotion, two tablets stayed over 10 s behind, and the site got 68% of its cut
- State: fixed
- Kind: promise
- Case: campaign seed 8200129
- Found by: the campaign
- Test: `TestTrialsThatOnceBrokeAPromise`, with `8200129.yaml`

**How it shows.** The first post of 14 nodes has a cut file and failing reads, crashes, and comes back after a spare is promoted. The load is flat out, in updates of 2 to 20 KB.
A minute after the last fault the old post lacks 14 s of the cut, and another tablet 13. The site gets 492 packets/s of 721. That breaks `admission`, `rate` and `delay`.

**Cause.** A tablet that was 3 s behind jumped for a reader of the latest. Its backlog then went to the fetcher, which a full cut leaves next to nothing.

**Fix.** [The scheduler stays on the backlog](../a-jump-keeps-the-scheduler.md). Only one seed of six had shown it, so the six that now pass are weak evidence.

**What it cost.** Nothing more.
