# An old power cut made a tablet call shared numbers a branch
- State: fixed
- Kind: wrong
- Case: `core/old-power-cut-calls-shared-numbers-a-branch`
- Found by: an independent tester (a model)
- Test: `TestAnOldPowerCutMakesNoBranchOfTheNumbersSince` in `internal/protocol/ledger`

**How it showed.** Every node was killed after update 10. Later the site split after 110. While that branch was owed, a tablet of the winning side sent `after=60` back to 10.

**Cause.** [A killed tablet](bare-number-crosses-a-branch-after-a-kill.md) kept the term that it had woken in for good, if the post had restarted too. It then took any later branch to begin where that term had ended.

**Fix.** That rule is gone. [Every node heeds a branch's range](bare-number-misses-a-branch-that-never-comes-again.md), and takes its start from the branch's own term.

**Cost.** None.
