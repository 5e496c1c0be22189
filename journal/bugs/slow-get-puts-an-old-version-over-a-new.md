# A slow `file get` put an old version over a newer one
- State: fixed
- Kind: wrong
- Case: its test
- Found by: a tester (a model) of an earlier fix
- Test: `TestADraftOfAnotherVersionIsDeletedOnlyOnceNobodySavesIt`

**Cause.** Once [a draft in use was spared](get-renames-anothers-half-file.md), two commands could save two versions, and the slower had the last word. No release had it.

**Fix.** A command locks its own draft first, and stops if any other for that path is locked.

**Cost.** The second command fails with "another command is saving", as it always did for the same version. Two that start together can both fail.
