# `--follow` swapped files that count upwards
- State: fixed
- Kind: wrong
- Case: `clients2/follow-swaps-files-that-count-upwards`
- Found by: an independent tester (a model)
- Test: `TestQuickRotationsThatCountUpwardsKeepTheirOrder` in `internal/host/logtail`

**How it showed.** After a stop on a bare heading and two quick rotations, readings 40 to 59 came before 20 to 39.

**Cause.** The direction of the counts was learnt only once the log's copy was found, and the wrong order denied the log its copy.

**Fix.** It is learnt first: the old files have kept their counts, all new ones are higher and no older, and the next begins as the log did.

**Cost.** None.
