# An export wrote over another site's stick
- State: fixed
- Kind: loss
- Case: `operator/export-overwrites-another-sites-record`
- Found by: an independent tester (a model)
- Test: `TestAnExportSparesAnotherSitesStickThatHasLostItsHeader` in `internal/host/stick`

A stick's `log.state` was empty. A new site's export took the folder for its own, and none of the 200 old updates was left.

**Cause.** Only that header named the site, and opening a log writes a new one where it is damaged.

**Fix.** The stick is first opened through a view that cannot write. The manifest names the site too. If both are lost, as on an older stick, a fact or a packet must prove to be this site's.

**Cost.** The manifest is at version 2, which older releases refuse.
