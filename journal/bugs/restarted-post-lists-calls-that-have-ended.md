# A restarted post listed calls that had ended
- State: fixed
- Kind: wrong
- Case: `trace/restarted-post-lists-calls-that-have-ended`
- Found by: a tester (a model)
- Test: `TestALongHistoryIsReadFromTheNewestAndWithoutBeingAsked`

**How it showed.** After 300,000 urgent updates, `tidecast sos` gave an SOS whose crew had said that it was safe, and remarked only that there might be others.

**Cause.** It gave what stood at the point that 3 s of reading had reached.

**Fix.** History is read from the newest back, so an end comes before its call. The remark says that a listed call may have been seen or have ended. See [one list of calls](../one-list-of-calls.md).

**What it cost.** Nothing.
