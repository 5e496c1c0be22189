# Tablets shed down to one copy after a large tablet had left with the small one that linked it
- State: fixed
- Kind: loss
- Case: none
- Found by: a tester (a model)
- Test: `TestALargeTabletCountsThoughItLeftWithTheSmallOnesThatLinkedIt` in `internal/protocol/ledger`

**How it showed.** A large tablet was linked through a small one, and both went out of reach before any roll. Tablets with only a quota shed down to the post's copy, and 32,758 of 60,010 accepted updates were lost with that disk.

**Cause.** [An earlier fix](unheard-room-is-not-counted.md) had each node tell its neighbours its own room. So the others knew that the relay was too small to wait for, and only the relay knew of the large tablet. Before that, its silence had stood for all behind it.

**Fix.** Until a roll is called, whose answers tell everyone, and with its own room, a node names the roomiest member that it knows of, if that has more. It does so again when that changes, so the word crosses any chain of small tablets, and each saves it.
Hearsay fills in only a member that is unknown, and is ignored unless both nodes have the same last forced promotion.

**What lost.** Counting every silent neighbour against a quota again would keep small tablets across a split over their quotas for good.
Passing the word on after a roll too, and to the member that it names, moved the timing of the kept trial `7541277`, which then broke `admission`. That was not traced; the trial [fails on some seeds](kept-trials-pass-by-luck.md) anyway.

**What is left.** A large tablet may have left [before its relay meets a site whose rolls have begun](room-that-only-a-late-relay-knew-of.md).

**Cost.** Before the first roll, 16 more bytes on a new link, and one message on each link when a roomier member becomes known. A site whose tablets have equal room sends what it did.
A tablet that loses room and leaves before the next roll still counts as large beyond its neighbours, until it answers, is revoked or a promotion is forced.
