# A quiet gauge got a sixth of its readings through beside sixty busy publishers
- State: fixed
- Kind: promise
- Case: `core/quiet-gauge-starves-among-many-publishers`
- Found by: an independent tester (a model)
- Test: `TestATinyUpdateNeedNotWaitForACrowdAndCannotStarveIt` in `internal/protocol/ledger/offers`

**How it showed.** On links of 40, sixty programs posted 3 KB at a time. A gauge of 100 bytes a second got 8 to 10 of 60 readings through, while each of the others got forty times its bytes.

**Cause.** A turn finishes a small update, so a round of sixty took 4.5 s, and offers are refused after 3 s. Every newcomer joined the end of that line, whatever its size.

**Fix.** In such a crowd, a newcomer that wants no more than a packet goes to the front of the present one. Those may have half a round's bytes between them, so that the round still ends.

**Wrong turns.** The limit was first a share of a round, which shrinks as the crowd grows: a second tester starved a gauge of 200 bytes beside 200 programs (`mesh/gauge-starves-in-a-larger-crowd`).
At first tiny updates also passed each other, so a crowd of equal ones lost its order. A newcomer must now want at most half of what the others do.

**Options that lost.** Ordering each round by size would refuse the largest publisher every time, where all now take their chances. Finish tags, as in fair queueing, do the same, since a refused request comes back under a new queue.

**Cost.** None outside a crowd.
