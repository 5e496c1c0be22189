# Tablets shed down to one copy as soon as the spare fell silent
- State: fixed
- Kind: loss
- Case: `disks/stalled-spare-leaves-a-segment-on-one-disk`, N95
- Found by: an independent tester (a model)
- Test: `TestThePostRefusesBeforeFullDisksLeaveOneCopyAndGoesOnWithTheSpare` in `internal/protocol/ledger`, and `TestNoWaitLeavesOneCopyWhereTheSiteHasRoomForTwo` in its `keep`

**How it showed.** The spare's disk stalled for 24 s, and the post's then died. 11,374 to 27,758 of 50,000 accepted updates were gone.

**Cause.** Beside [the timer of 18 s](slow-spare-leaves-a-segment-on-one-disk.md) there was a hidden one. A member that left the roll unanswered for 3 s no longer counted, so the site seemed to have room for only one copy. A spare that rebooted would have done the same.

**Fix.** [No wait ends with one copy](../no-timer-for-a-second-copy.md). A spare's room counts from its first appearance until it is revoked, and a large tablet's for the rest of the term.

**Cost.** A spare that is gone for good must be revoked, on a site whose tablets cannot hold the stream between them.
