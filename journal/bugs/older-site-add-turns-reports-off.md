# An older release's `site add` turns reports off
- State: fixed
- Kind: promise
- Case: upgrade/older-site-add-turns-reports-off
- Found by: a tester (a model)
- Test: `TestTheSitesKeyHasAFormatThatNoEarlierReleaseWritesOver` in `internal/host/enrol`

**How it showed.** The fourth release wrote `site.key` again without its `reports` field. Each later spare refused every report, which showed only after a takeover.

**Cause.** The file had gained a field, and kept its version.

**Fix.** It is version 3, which every earlier release refuses.

**Cost.** A `site.key` that the fifth release made keeps version 2 until this one next enrols or revokes a member.
