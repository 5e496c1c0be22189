# An SOS that could not be saved can come after its sender's later reports
- State: open
- Kind: wrong
- Case: none
- Found by: a developer (a model), while fixing a related bug
- Test: `TestAnUnsavedSOSNeverFollowsItsSendersLaterReport` in `internal/protocol/uplink`, which skips while it shows

It may wait at a relay while its sender restarts and forgets it.

The post could take such a piece only from a run that proves to be alive, as it does a routine one. Its caller was told "not known", so that would break no promise.
It was not built, since it would drop the SOS of a tablet that has sunk with a dead card.
