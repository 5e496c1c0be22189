# An import before the upgraded post's first start let a thief's updates in
- State: fixed
- Kind: security
- Case: `import-at-the-upgrade-lets-in-a-thief`
- Found by: an independent tester (a model)
- Test: `TestAnImportAddsNoTermToThoseThatAnOpenRevocationLeavesStanding` in `internal/host/stick`

**How it showed.** A post had been revoked under the last release, and had since accepted 20 updates. A stick with those was imported at the true post, before its first start under this release. All 20 were published, with no warning.

**Cause.** At that start the post [says which of the revoked key's terms it knows](post-revoked-before-the-upgrade-still-publishes.md), trusting that nobody has added to its folder. `import` had.

**Fix.** `import` says the same first, before it reads anything into a post's folder.

**What was weighed.** Every tool could do so as it opens a ledger. But `export` opens a running post's, which may rightly be waiting to know more.

**Cost.** None.
