# A unit that only the second `cot-in` heard never appeared while it kept reporting
- State: fixed
- Kind: loss
- Case: its test
- Found by: an independent tester (a model)
- Test: `TestAPositionThatOnlyTheSecondBridgeHearsIsNotReplacedWhileItHasItsWait`, `TestAPositionThatAnotherBridgeHasPublishedReplacesThoseBeforeIt` in `internal/api/bridge/cotin`

**How it showed.** A boat reported every 5 s to a group, and only the spare's bridge heard it. None of its 9 positions was published in 45 s, on an idle mesh.

**Cause.** A position that had waited a second gave way to the next, which began its own wait for the first bridge. [A longer wait](short-pause-doubles-a-groups-backlog.md) made that happen to more units.

**Fix.** A position gives way to one that is withheld only once it has had its whole wait and two seconds more. Older ones are then dropped when a newer one appears in the stream, or they would be published after it.

**Cost.** A second bridge keeps eleven seconds of each unit's positions.
