# After an upgrade, `--dismiss` did not say that it was too late
- State: fixed
- Kind: wrong
- Case: `rulings2/late-dismiss-succeeds-after-an-upgrade`
- Found by: an independent tester (a model)
- Test: `TestWhatAnEarlierReleaseAdmittedMayBeBack` in `internal/protocol/ledger`

**How it showed.** The third release had republished all 50 updates. After the upgrade `--dismiss` exited 0, and a `republish` then raised a warning that did not end.

**Cause.** That release signed no repayments.

**Fix.** A term that its kind of ruling has ever admitted counts as found, and as perhaps back.

**Cost.** `--dismiss` says that it may be too late even where none had come back. It still takes effect.
