# One empty file made a whole stick unreadable
- State: fixed
- Kind: promise
- Case: `operator/one-cut-file-makes-a-whole-stick-unreadable`
- Found by: an independent tester (a model)
- Test: `TestAStickWithAnyOneStateFileEmptyGivesEveryUpdateAndSaysSo` in `internal/host/stick`

With `export.state` empty, `read` and `import` gave none of 200 updates.

**Cause.** Both gave up on a damaged manifest, though the stick's other files have the same terms and mark.

**Fix.** They use whatever is left, name the damage and exit 1. The site's name is in two files now, so any one of the four can go. Another export mends it.

**Left as it is.** `export` still refuses a folder whose manifest is deleted, since that looks just like a backup of a node's log. A stick of an earlier release that has lost
`log.state` can be imported, but not read without keys: nothing else on it names the site.
