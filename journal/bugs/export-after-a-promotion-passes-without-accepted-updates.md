# The final export passed, though a promotion had gone without the holders of accepted updates
- State: fixed
- Kind: loss
- Case: `remains/export-after-a-promotion-passes-without-accepted-updates`
- Found by: a tester (a model)
- Test: `TestARecordSaysWhomAPromotionWentWithout` in `internal/host/stick`

**How it showed.** A post and two tablets accepted 60 updates in a split and lost power, and the spare was promoted. Its export and `read` exited 0 with 40 updates of 100, and the next step of the runbook wipes the site.

**Cause.** The post saves whom its promotion went without, but the tools never looked at that list. Nor did the list shrink until the post's next start, so they could not have relied on it.

**Fix.** The post strikes each member off as it hears from it. An export copies the rest to the stick, and `export` and `read` name them and exit 1 until each is back, revoked or exported to that stick. A former post alone does not count, [if its witnesses have answered](export-passes-once-the-old-posts-witnesses-are-revoked.md), and nor does anybody on a site that has never forced a term.

**What it cost.** A promoted site with a lost tablet must revoke it to get a clean export. [Earlier releases overlook the list](old-tablet-refuses-a-promoted-posts-stick.md). An export of a tablet alone knows nothing of the list.
