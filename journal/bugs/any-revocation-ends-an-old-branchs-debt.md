# Any revocation ended the debt of an earlier release's branch
- State: fixed
- Kind: loss
- Case: `operator/any-revocation-ends-an-old-branchs-debt`
- Found by: an independent tester (a model)
- Test: `TestAClaimThatAMarkCoversOutlastsARevocation` in `internal/protocol/ledger`

**How it showed.** A holder of a branch from before the upgrade left during the rescue. The post warned, and `export` failed. A tablet that had nothing to do with it was revoked. The warning ended, and `export` passed with 68 of 1,500 updates.

**Cause.** An earlier release left no word of what it recovered, so its marks make no debt, and the holder's claim was the only record. A revocation dropped every claim, since that is how a liar's is ended.

**Fix.** It drops only what no signed mark covers. Counting the mark itself once any of the branch has been recovered would miss a holder that leaves sooner.

That missed [branches with no mark](revocation-ends-the-debt-of-a-branch-shelved-before-the-upgrade.md).

**Cost.** A member with a changed program can claim such a branch's packets that an earlier release has recovered. Revoking it no longer ends that warning.
