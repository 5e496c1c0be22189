# A recovered file starves the stream
- State: fixed
- Kind: promise
- Case: state/recovered-file-starves-the-stream
- Found by: an independent tester (a model)
- Test: `TestALongBranchsFilesComeLastAndLeaveTheStreamItsRoom`

While a map of 30 MB came back over a cut of 300, a tablet got 147 of the 240 updates a second that a feed offered.

**Cause.** Recovered parts had half of the pace or more, as other recovered updates do.

**Fix.** A branch that cannot be back in 50 s is read twice: first without its files, and then for those, which get a tenth of the pace and all that is spare. The tablet got all 240.
The files' packets are fetched twice, and come later. A small share with one reading would have kept an order behind the map for five times as long.
