# A spare that lacked most of the stream said that it would take over
- State: fixed
- Kind: wrong
- Case: `core5/spare-says-ready-but-cannot-take-over`
- Found by: an independent tester (a model)
- Test: `TestASpareThatLacksTheStreamIsNotReady` in `internal/protocol/ledger`

**How it showed.** With 64 of 12,000 updates, a spare showed `takeover` and the panel. The post stopped, and 45 s later the site had none.

**Cause.** The status asked less of a spare than its bid does.

**Fix.** Both ask whether it holds the stream, by one function.

**Cost.** None.
