# A thief's dismissed updates filled a tablet for good
- State: fixed
- Kind: promise
- Case: `thefts/dismissed-updates-fill-a-tablet-for-good`
- Found by: an independent tester (a model)
- Test: `TestDismissedUpdatesGiveWayToALogThatNeedsTheRoom` and `TestWithheldUpdatesThatAwaitARulingNeverGiveWay` in `internal/protocol/ledger`

**How it showed.** A thief published 55 MB to two tablets with 64 MB disks, and was revoked and dismissed. Both ended with 0 bytes free and ceased to be witnesses, so the post refused everything.

**Cause.** A packet left the shelf only by a sweep, which never finds a withheld one. The quota did not count the shelf.

**Fix.** Dismissed packets share [the rule for proven copies](full-tablets-lose-what-a-thief-recovered.md), and go before those. Packets that await a ruling never go, nor do those that lie beneath another term's.

**Cost.** The manual said that dismissing deletes nothing, and also that a small tablet goes on storing. A disk that is full of dismissed packets cannot do both. This fix therefore [lost last copies](dismissed-updates-can-be-deleted-before-a-republish.md), until they were handed to the post first.
