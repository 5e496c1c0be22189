# Two maps with one state file lost features for good
- State: fixed
- Kind: wrong
- Case: `leads/two-maps-with-one-file-lose-features`
- Found by: an independent tester (a model)
- Test: `TestASecondProgramSavesNothingUntilTheFirstHasGone` in `internal/api/livemap`

One replaced the file, and the other added its changes and its cursor to that. After a restart 2 of 52 features were left, under "Live".

Only the holder of a lock now saves. The other does not exit, since a forgotten, paused copy would then leave a crew with no map. It shows the map, says that it cannot save, and writes the whole of its own once the lock is free.
