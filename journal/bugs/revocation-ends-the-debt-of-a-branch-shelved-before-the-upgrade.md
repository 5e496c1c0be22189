# A revocation ended the debt of a branch that an earlier release had shelved
- State: fixed
- Kind: loss
- Case: `keys/revocation-ends-the-debt-of-a-branch-shelved-before-the-upgrade`
- Found by: an independent tester (a model)
- Test: `TestAClaimOnABranchThatAnEarlierReleaseShelvedOutlastsARevocation` in `internal/protocol/ledger`

**How it showed.** As in [the first case](any-revocation-ends-an-old-branchs-debt.md), but the holder had met the winning side before the upgrade. `export` passed with 68 of 1,500 updates.

**Cause.** The first fix kept only claims that a mark covers, and an earlier release dropped the mark when it shelved a branch.

**Fix.** A claim also outlasts a revocation if an earlier release made the stream's packet at the branch's fork.

**Cost.** On an upgraded site, a member with a changed program can make up such a claim. Revoking it does not end the warning, or let `export` exit 0. No update is lost by that.
