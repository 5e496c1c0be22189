# A partial state said that there was no such file
- State: fixed
- Kind: wrong
- Case: `state/partial-list-says-there-are-no-files`
- Found by: an independent tester (a model)
- Test: `TestAPartialStateDeniesNoFile` in `internal/api/httpapi`

**How it showed.** With the only manifest lost, `file list` printed nothing and exited with 0, and `file get` said that the site has no such file.

**Cause.** `Partial` is a field of each file, so an answer with no file could not carry it.

**Fix.** That answer is now the error `ErrPartial`, or `partial` over HTTP. A flag beside an empty list would have left every existing program believing it.

**Cost.** On a site with a hole, a name that never was a file's gets that error too.
