# A tablet that rsync has put back votes for what it forgot
- State: fixed
- Kind: wrong
- Case: takeover/rsync-restored-tablet-votes-for-what-it-forgot, N51
- Found by: a tester (a model)
- Test: `TestATabletThatRsyncPutBackDoesNotVoteForWhatItForgot` and `TestAPostThatHasForgottenAnythingDoesNotTrustAPanel` in `internal/protocol/ledger`

**How it showed.** A member was restored with `rsync -a --delete`, and joined two others in a boat. Their spare opened a sure term on a panel that the post had since changed.

**Cause.** A tablet knew a copy only by the change time of `lock`, and rsync leaves alone a file that has not changed.

**Fix.** A tool either writes `lock` again, or gives `ledger.state` its old time, which then lies before its change time. Either now takes the disk's name, and so its vote, until a post has had its receipts.
Neither test needs a time of birth, or a clock that is right. Where no anchor has a time of birth, either also makes a post doubt its log, which is N51.

**Cost.** A `chown` costs a vote too, as it did. A tool that copies only files whose content differs, and keeps no times, such as `rsync -rc`, is still missed on a tablet.
