# The final export passed once the old post's witnesses were revoked
- State: fixed
- Kind: loss
- Case: none
- Found by: a tester (a model)
- Test: `TestRevokingItsWitnessesDoesNotAnswerForAFormerPost` in `internal/protocol/ledger`

**How it showed.** A post accepted 60 updates in a split, and its two witnesses sank. Once they were revoked, the promoted spare's `export` and `read` exited 0 with 40 updates of 100, though the old post had the rest and had not been heard.

**Cause.** A former post that is the only member unheard [is not awaited](export-after-a-promotion-passes-without-accepted-updates.md), since its witnesses have answered. Revoked members were taken to have answered.

**Fix.** It is awaited whenever two or more members are revoked. Counting only the revoked on the list would not do, since the next poll drops them.

**What it cost.** On a promoted site with two revoked tablets, a destroyed post must be revoked too before the export passes.
