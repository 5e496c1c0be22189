# A tablet that is short of processor time from its start does not slow the post, though its link is full
- State: open
- Kind: promise
- Case: none
- Found by: a developer (a model), while fixing the bug below
- Test: `TestATabletStarvedFromItsStartSlowsThePostForAFullLink` in `internal/lab/sim`, which skips while it shows

It is what is left of [a fixed bug](busy-tablet-with-a-full-link-is-left-behind.md). A starved tablet shows that its links are full against the rates that they had while it was run in time. One that never was has no such rates, so it falls behind for as long as the load is above its links. It loses nothing.

By reading, the same holds if its links slow down or are lost while it is starved, and in a crowd.

The rates measured meanwhile cannot stand in, since frames that overflow its queues pull them down to whatever it takes. A fix must tell those losses from the link's own.
