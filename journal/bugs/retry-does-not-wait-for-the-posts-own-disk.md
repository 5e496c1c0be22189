# A retry replaced a later report while the post was still reading its log back
- State: fixed
- Kind: wrong
- Case: trial 8100289
- Found by: the campaign, when another fix had moved the timing of a kept trial
- Test: `TestAReportWaitsForThePostsOwnDiskThoughNobodyElseCanMendIt` in `internal/protocol/uplink/gate`, and `TestTrialsThatOnceBrokeAPromise` with `idle-post-trusts-its-disk-again.yaml`

**How it showed.** The post's reads failed for 8 s, and an emptied tablet sent an old position again. A second after the disk had recovered, the post published that as `may_repeat`, over a newer one.

**Cause.** A report in doubt waited only while some other node might fill the hole. The tablets had shed those packets, so the search ended, although the post's own disk was about to give them back.

**Fix.** It also waits while the post's disk has only failed to read them.

**What it cost.** At such a post, a routine report in doubt waits up to 30 s, and an urgent one 2 s.
