# A recovered file is never readable
- State: fixed
- Kind: hang
- Case: state/recovered-file-is-never-readable
- Found by: an independent tester (a model)
- Test: `TestAPartThatABranchSentAgainIsRecovered`

A losing post could not read an old part, and sent it again for a new version. After the sides met, `file get` waited for ever on every node.

**Cause.** The winner had the first copy, so it did not recover the second. But readers look for the parts of a recovered manifest only after the fork.

**Fix.** A stranded part counts as present only after the fork. It costs one more copy of such a part.
