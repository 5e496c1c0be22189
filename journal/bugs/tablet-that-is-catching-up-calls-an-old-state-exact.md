# A tablet that was catching up out of the post's reach called an old state exact
- State: fixed
- Kind: wrong
- Case: `state/tablet-that-is-catching-up-calls-an-old-state-exact`
- Found by: an independent tester (a model)
- Test: `TestATabletThatCatchesUpOutOfThePostsReachIsExactOnlyAtTheEnd` in `internal/lab/sim`

**How it showed.** A tablet knew of 854 updates, and was fetching them from a neighbour. It gave the state of an early one as exact.

**Cause.** It [lowered its goal](cut-off-tablet-gives-an-old-state.md) whenever it heard no post, whatever its neighbours had.

**Fix.** It waits for as long as any node in reach has the next packet.

**Cost.** That wait.
