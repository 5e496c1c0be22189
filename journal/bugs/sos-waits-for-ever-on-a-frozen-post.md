# `tidecast sos` and `file list` waited for ever on a frozen node
- State: fixed
- Kind: hang
- Case: `sos-waits-for-ever-on-a-frozen-post`
- Found by: a tester (a model)
- Test: `TestAFrozenNodeEndsTheListsOfCallsAndFiles`

**How it showed.** At a frozen post neither printed anything or ended, which looks like a post with no calls.

**Cause.** Both requests were of the kind that may take any time.

**Fix.** The calls have 15 s. The list of files may rightly wait for the state, so it ends once its node no longer gives even its status. `sos` also takes the post and its spares in `--node`.

**What it cost.** Nothing.
