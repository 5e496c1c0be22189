# 130 links of the packaged manual led nowhere
- State: fixed
- Kind: promise
- Case: `shift/packaged-manual-has-dead-links`
- Found by: a tester (a model)
- Test: `TestEveryLinkResolvesAndEveryPageIsListed`

**How it showed.** They included every entry of the known issues.

**Cause.** The package left out the journal and the pages beside it.

**Fix.** It ships them, and `packaging/check` follows every link of the packaged manual.

**What it cost.** The package carries the journal's pages.
