# After two seconds of read errors, a retry was published again
- State: fixed
- Kind: wrong
- Case: `storage/passing-read-error-publishes-a-retry-twice`
- Found by: an independent tester (a model)
- Test: `TestAPassingReadErrorLeavesNoHoleAndNoDuplicate` in `internal/protocol/ledger`

**How it showed.** An order that was update 1 was accepted again as update 32,871.

**Cause.** The errors emptied the index, and then the log. No tablet had those packets, so the post forgot their keys.

**Fix.** The packets come back when the disk does. Until then the post does not count a hole as final: its own disk is a holder that has yet to answer.

**A wrong guess.** Reading again seemed enough, and the real case passed with only that. A test with errors for half a minute still got the duplicate.

**Cost.** While a bad sector lasts in history that no tablet has and the index has lost, unknown keys get `unknown` until `promote --forget-keys`.
