# `file get` moved another command's half-saved file into place
- State: fixed
- Kind: wrong
- Case: its test
- Found by: a tester (a model) of an earlier fix
- Test: `TestADraftOfAnotherVersionIsDeletedOnlyOnceNobodySavesIt`

**How it showed.** Three commands got one path while its version was replaced and put back. One exited with 0, and left 327 KB of 1 MB. 89f110f has it too.

**Cause.** A command deleted the drafts of other versions, though one was in use. A third made that name anew, and the first moved it.

**Fix.** A draft is deleted only under its own lock. That alone [let an old version win](slow-get-puts-an-old-version-over-a-new.md). On a stick with no locks, two commands must still not share a path.
