# A post that was fetching its own newest updates said that it was current
- State: fixed
- Kind: wrong
- Case: seed 41001363
- Found by: the campaign
- Test: `TestTrialsThatOnceBrokeAPromise` in `internal/lab/campaign`, with `41001363.yaml`

**How it showed.** A promoted spare's only file of packets was removed while it ran. It accepted 466 updates, found that it could not read them, and fetched them back over a link of 40 packets/s.
For those 9 s its readers were hundreds of updates behind, and its `live_stale_s` was 0. The simulator's check of every status caught it.

**Cause.** A post has no stamps to wait for, so it counted as current whenever two witnesses answered it and it could deliver the earlier terms. That took its own term for granted.

**Fix.** A post is current only while its readers can go as far as its mark, which is all that it has accepted.

**Cost.** None. A sound post delivers each mark in the step that makes it.
