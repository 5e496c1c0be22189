# A burst stalled for a minute behind nginx with its buffering off
- State: fixed
- Kind: hang
- Case: its test
- Found by: a tester (a model) of an earlier fix
- Test: `TestAStreamGetsPastAProxyThatPassesOnNoMoreOnceItHasAnswered`

**How it showed.** Some bursts of 8 MB stopped part way, until the stream's timer ran out. Nothing was lost. 89f110f has it too.

**Cause.** Probably nginx passes on no more of a request once its answer has begun, as it does for a put. That was not traced inside nginx.

**Fix.** A stream that stalls for 10 s behind a proxy [turns to batches](publish-never-works-behind-nginx.md) too.

**Cost.** The first stall still takes up to 12 s. Behind any proxy, so long a pause at the post also ends that command's pipelining.
