# A killed tablet that starts on the winning side forgets the numbers that it delivered
- State: open
- Kind: wrong
- Case: `room/killed-tablet-that-changes-sides-forgets-its-numbers`
- Found by: an independent tester (a model)
- Test: `TestABareNumberGetsANoticeFromAKilledTabletThatHasChangedSides` in `internal/protocol/ledger`

**How it shows.** A reader has updates up to 30 of a branch, and its tablet is killed. The tablet starts on the winning side while the split lasts. The reader asks for `after=30`, gets no notice, and misses 20 orders.

**Cause.** [A killed tablet takes the branch's extent from the mesh](bare-number-crosses-a-branch-after-a-kill.md). Here nobody in reach knows it.

**Why it is open.** In another run the tablet dies before it delivers those updates, and the reader has its 30 from the winner. The disk is the same in both. So a right fix must write before it delivers, or send back readers who need no notice.
These were weighed, and none was built:

| option | fault |
| --- | --- |
| No upper bound until the losing side is heard | If the old post is simply dead, that never happens. Every reader of a bare number on a tablet that was off at the takeover is then sent back at each reconnection, for good. |
| A fixed margin beyond what was saved | A burst passes any margin, and on a quiet site the needless notices last for days. |
| Save a ceiling before any reader is given a higher number, and lower it when the stream rests | This is sound. But the first update after each pause waits for a sync on every tablet, and a disk that hangs holds readers up until that is noticed. It needs measuring against `delay` on slow cards. |
