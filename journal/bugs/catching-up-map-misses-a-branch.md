# A map that was catching up never noticed a branch
- State: fixed
- Kind: wrong
- Case: a tester's script; its tests replace it
- Found by: an independent tester (a model)
- Test: `TestABranchThatWasReadOnlyAsHistoryIsNoticed` in `internal/api/livemap`, `TestABranchIsNoticedUnderWhatWasReadOfTheStreamSince` in `internal/api/livemap`

A tablet was catching up on the losing side of a split when it healed. Its map then said "Live", with no gap, and lacked the new post's 50 roads and its urgent order for good.

A leap saves a bare number, and history is read with `from=`, which the node never checks. The live reader's first update would have given a whole cursor, but a node that is far behind and hears no post
makes the map leap again before it takes one. So the map had read a branch and kept nothing that named its term. After the heal it went on by number, and never read the winner's updates under those numbers.

The map now saves its *tips*: the highest number that it has read of each term, by whichever reader. Every 2 s it asks the node about each tip but the live reader's own cursor, and a `branch` answer rewinds it as usual.
A tip is forgotten once the stream is seen to go on from it and a further one stands for it. A rewind cuts the tips short and keeps them, since one may be of a branch that left earlier still.

The tester proposed one cursor, that of the highest update. That is not enough: the winner's first live update would replace it before it was checked. The second test shows this.

It costs one short request every 2 s while a tip is unchecked, and some 70 bytes in each saved record. For up to 2 s after the heal the map may show both sides' updates.
`TestALateUpdateBringsBackNoForgottenRemoval` feeds in an update with a made-up cursor, which the map would now ask about, so it clears the tips.
