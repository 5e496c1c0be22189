# `file get` waited for ever at a frozen post
- State: fixed
- Kind: hang
- Case: its test
- Found by: an independent tester (a model)
- Test: `TestAFileIsGotFromTheSpareOnceThePostHasFrozen`

**How it showed.** With `--node POST,SPARE` and the post frozen, it had saved nothing after 90 s, though the spare had taken over. 89f110f has it too.

**Cause.** A file's bytes may rightly take any time, so its requests have no timer, and a frozen node's kernel keeps the connection alive.

**Fix.** They [keep to the post](state-and-get-answer-from-the-replaced-post.md), or to the first node that answers. It costs a status request to each node every 2 s while a file is read.
