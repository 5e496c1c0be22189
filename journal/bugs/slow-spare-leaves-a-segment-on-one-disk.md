# Tablets shed down to one copy while a slow spare was still fetching
- State: fixed
- Kind: loss
- Case: `disks/slow-spare-leaves-a-segment-on-one-disk`, N95
- Found by: an independent tester (a model)
- Test: `TestFullTabletsKeepEverySecondCopyAndTheSiteGoesOn` in `internal/protocol/ledger`, and `TestNoWaitLeavesOneCopyWhereTheSiteHasRoomForTwo` in its `keep`

**How it showed.** Two tablets with a quota shed a segment that only the post had besides. The post's disk died, and over 15,000 of 36,300 accepted updates were gone.

**Cause.** A tablet that the post needed as a witness went by one proof once the second copy was 18 s late.

**Fix.** [No wait ends with one copy](../no-timer-for-a-second-copy.md). The tablet goes over its quota while its disk has room, and then stops storing.

**Cost.** A quota can be passed, and a site with only two tablets, both full, refuses updates until the spare has its copy.
