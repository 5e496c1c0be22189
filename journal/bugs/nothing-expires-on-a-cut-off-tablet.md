# A reader that watched the state of a tablet that was cut off heard of no expiry

- State: fixed
- Kind: wrong
- Case: none
- Found by: a reader (a model) of the manual and the journal
- Test: `TestAWatcherHearsOfExpiriesWithNoPostAndGetsBackWhatThePostHasKept`, `TestAWatcherOnATabletThatIsCutOffHearsOfAnExpiry`, `TestWhatHasExpiredLeavesTheStateOfATabletThatIsCutOff`

**How it showed.** Half a minute after a reading had expired, `tidecast state --watch` on such a tablet had not said so.

**Cause.** Values expire by the post's time, which comes with the stream.

**Fix.** With no post in touch, a tablet adds what its steady clock has counted to the post's last time. Every reader of the state goes by that, so a watcher gets a removal within a second.
The table itself does not change. If the post is heard again and has kept a value, as after its clock was put back, the watcher gets that value again.

**What it cost.** A watcher wakes once a second while any value has an expiry. It can get a removal a second time, when the post's packet comes. Expiry is still late by any time for which the tablet was off.
