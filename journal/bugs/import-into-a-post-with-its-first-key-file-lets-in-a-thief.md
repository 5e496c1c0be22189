# An import still let a thief in, at a post that the first release had made
- State: fixed
- Kind: security
- Case: `import-into-a-post-with-its-first-key-file-lets-in-a-thief`
- Found by: an independent tester (a model)
- Test: `TestAnImportAddsNoTermToThoseThatAnOpenRevocationLeavesStanding` in `internal/host/stick`

**How it showed.** As [the import at the upgrade](import-at-the-upgrade-lets-in-a-thief.md), with a post that had got its own key through the mesh.

**Cause.** That fix took the post's appointment from its key file. Such a post has it only among its facts.

**Fix.** The tool finds the appointment as a running post does, in either place.

**Cost.** None.
