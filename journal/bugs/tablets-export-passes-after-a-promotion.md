# After a promotion, a plain tablet's export passed without accepted updates

- State: fixed
- Kind: loss
- Case: what is left of `remains/export-after-a-promotion-passes-without-accepted-updates`
- Found by: a developer (a model), as what a fix left
- Test: `TestATabletsRecordDoesNotPassWhileAPromotionMayHaveLeftABranch` and `TestATabletsRecordPassesOnceAllHaveAnsweredAPromotionWithNoHistory` in `internal/host/stick`

**How it showed.** The old post's side had accepted 60 updates and was off. The export of a tablet on the promoted side had 20 of 80, and both commands exited 0.

**Cause.** [Only the post knows whom its promotion went without](export-after-a-promotion-passes-without-accepted-updates.md).

**Fix.** A post already signs a fact once it has heard from everybody, for readers that keep only a number. The tools now ask for that fact, or for the old post's word on where its marks ended, for each forced term.
Without either, `export` and `read` exit 1 until that term's post, or a later one, has been exported to the same stick.

At first a site that had been promoted before it had any history never passed, since no post signed the fact for such a term. A run of real nodes under load showed that, and posts now sign it.

**What it cost.** An export that only carries a branch or seeds a tablet exits 1 meanwhile, though it copies everything. That lasts for 5 s after the last member has answered, or for as long as the post runs an earlier release.
Earlier releases' `read` overlooks the doubt. Terms whose packets have an early release's form are not asked about, since their posts signed no such word.
