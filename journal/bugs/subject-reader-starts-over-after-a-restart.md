# A reader of one subject went back to its last match at each break
- State: fixed
- Kind: promise
- Case: api/subject-reader-starts-over-after-a-restart
- Found by: a tester (a model)
- Test: `TestAFilteredReaderHearsOfWhatItPassesOverAndOfNoBranchThatItNeverRead`

After its tablet restarted, the reader made it fetch 100,000 shed updates again, and a new closure was not printed in 30 s. It learnt a cursor only with a matching update.

The node now sends its place as it passes over others, at most once a second. See [who moves a reader's cursor](../who-moves-a-cursor.md).

Cost: such a place can lie on a branch of which the reader got nothing. The Go client crosses that by itself. `--cursor` [keeps it apart](subject-reader-starts-over-after-a-reboot.md).
