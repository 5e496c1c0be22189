# Where no link is spare, reports alone can get 79% of what the links allow
- State: open
- Kind: promise
- Case: its test
- Found by: measuring
- Test: `TestReportsFillASiteWithNoLinkToSpare` in `internal/lab/sim`

The aim is 85% on [five layouts](../down-a-height.md#later-figures).

**Fixed in part.** A piece went only to a neighbour that is fewer hops from the post, which left as little as 8%. [Heights](../down-a-height.md) open the longer ways (`TestReportsFillALongWayBesideASlowShortOne`), and four layouts now meet the aim.

**Still open** on `tight`, where every node's links carry just the cut. One sender got 79 to 85% on each of six seeds, and eight met the aim. The stream swings between a backlog, which starves the pieces, and idle links while they come again.
[Several cures](../down-a-height.md#five-more-tries-at-tight) were measured, and none gained more than it lost.

**[The ideal scheme](../the-ideal-scheme.md#not-computed)** has no figure here, since its model leaves out traffic towards the post.
