# The simulator judged the record before a node was due to mend a state file
- State: fixed
- Kind: wrong
- Case: trial 931841
- Found by: the campaign
- Test: `TestTrialsThatOnceBrokeAPromise` in `internal/lab/campaign`

**How it showed.** An idle post's `ledger.state` was cut at 10.1 s, and the run ended at 16 s. `read` of a copy of its disk gave 319 of 320 updates and failed, saying that the file was damaged. The record was called broken.

**Cause.** That answer was true. A node reads its state files back every 10 s and at a stop, and the simulator had given it neither. No shorter interval could mend a cut just before the end.

**Fix.** A run lasts until 11 s after a state file is cut. The check is unchanged, so the node must by then have mended the file.

**An option that lost.** Excusing a failed read after such a cut would also excuse a node that never mends it.

**Cost.** None to the product.
