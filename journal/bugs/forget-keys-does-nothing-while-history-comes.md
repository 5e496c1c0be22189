# `promote --forget-keys` did nothing while a hole was filling, and said that it had
- State: fixed
- Kind: wrong
- Case: `operator/forget-keys-does-nothing-while-history-comes`, `core/forget-keys-does-nothing-while-a-hole-fills`
- Found by: an independent tester (a model)
- Test: `TestKeysCanBeForgottenWhileAHoleIsFilling` in `internal/protocol/ledger`

**How it showed.** The command exited 0, and a new key still got `unknown`, with the advice to run it. The warning showed in 0 of 40 looks.

**Cause.** Both asked that the index had read all that the log held, which during a refill it hardly ever has.

**Fix.** Both now ask only whether the log lacks something unread.

**A wrong guess.** I first loosened the one test that all three users shared. But when the post gives up holes by itself it must have read everything, or it would also give up damage that it has yet to find and ask about. An old test caught that.

**Cost.** None.
