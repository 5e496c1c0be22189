# A call was unseen again once its reply expired or was cancelled
- State: fixed
- Kind: wrong
- Case: S3
- Found by: a tester (a model)
- Test: `TestAReplySilencesACallForGood`, `TestTheListTheMetricAndTheDispatchersScreenAgreeAfterEachStep`

**How it showed.** The crew read that nobody had seen its call, and the post's screen rang again.

**Cause.** An answer counted only while it stood, like any order.

**Fix.** Every answer counts for good, unless a thief gave it. Only its words go when it ends.

**What it cost.** A mark that was made by mistake cannot be taken back. The crew's next press is a new call.
