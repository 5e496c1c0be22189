# A tablet that joins just after a burst can take over 20 s to have the exact state

- State: fixed
- Kind: promise
- Case: its test
- Found by: its author, on real nodes
- Test: `TestATabletThatJoinsAsABurstEndsDoesNotHoldUpTheSweep` in `internal/lab/sim`

With 20,000 subjects and a link of 100 packets/s it took 13 to 24 s, and over 20 s in three runs of seven. It shares its link with the sweep that the post then writes, which came at about 45 packets/s. One that joins 20 s later takes 7 s.

The tablet put older pages, and then its gap, ahead of the live stream. So it fell behind, and the post slowed that very sweep to as little as 5 packets/s. [It now yields](../the-state-yields.md).
