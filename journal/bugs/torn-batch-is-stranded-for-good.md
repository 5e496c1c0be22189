# A torn batch was counted as a stranded branch for good
- State: fixed
- Kind: wrong
- Case: `record/torn-batch-is-stranded-for-good`
- Found by: an independent tester (a model)
- Test: `TestATornTailIsKeptButNotCounted` in `internal/protocol/ledger/rescue`

**How it showed.** A post lost power while it wrote a batch. After a later promotion its `stranded_branches` stayed at 1.

**Cause.** The tail had no signature, so no post could settle it.

**Fix.** The case passed once a post that resumes [dropped its unaccepted tail](damaged-post-recovers-with-no-branch.md). But a post that is replaced before it resumes still shelves one. So a holder does not count the end of a run that no signature follows. It keeps and claims it, since the signature may only be damaged here.

**Cost.** A status reads up to a block of the shelf.
