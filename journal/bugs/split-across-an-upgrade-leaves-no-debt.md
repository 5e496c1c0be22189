# What a post accepted after an upgrade was not owed, if the split was older
- State: fixed
- Kind: loss
- Case: `rulings/split-across-an-upgrade-leaves-no-debt`
- Found by: an independent tester (a model)
- Test: `TestWhatIsAcceptedAfterAnUpgradeIsOwedThoughTheSplitIsOlder` in `internal/protocol/ledger`

**How it showed.** A site split under the third release, and was upgraded. The losing post then accepted 50 updates, and their mark reached the winner's tablets. The winner had no warning, and `export` passed with none of the 50.

**Cause.** [A mark made no debt](upgrade-revives-a-paid-debt.md) if the winner's packet at the fork was an earlier release's. That says nothing of the branch's later terms, and an opening does not say which release signed it.

**Fix.** A post whose term goes on from an earlier release's packets signs an empty repayment. A term that has signed any, and all that build on it, always make debts.

**Cost.** One more fact for each side of a site that is upgraded.
