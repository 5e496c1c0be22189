# A post that could not accept listed none of the calls that it had heard
- State: fixed
- Kind: wrong
- Case: `heard/post-that-cannot-accept-lists-no-sos`, `releases/post-that-cannot-accept-lists-no-sos`
- Found by: a tester (a model)
- Test: `TestTheListTheMetricAndTheDispatchersScreenAgreeAfterEachStep`

**How it showed.** With one tablet in reach, the post's screen rang for an SOS while `tidecast sos` printed nothing and the metric was 0.

**Cause.** The list read only the stream.

**Fix.** It follows the heard reports as the screens do, and gives such a call the number 0. See [one list of calls](../one-list-of-calls.md).

**What it cost.** Nothing.
