# The checker asked for a state and a report that no disk in reach still had

- State: fixed
- Kind: promise
- Case: its test
- Found by: the campaign
- Test: `TestARestartedNodesStateOwesWhatItsIslandHasKept` in `internal/lab/check`, and the kept trials 91000024 and 91000582

In both cases the check was wrong, and no system could have passed it.

- A tablet lost its unsynced end (seed 1152921504606847231), or was given an old disk (91000582), and was then alone for good. Its state was asked to be as far on as its reader had once been.
  It now owes what its island must hold. A node that has not stopped since its last delivery, or that reaches a working post, still owes everything.
- A report was saved 70 ms before its disk died for good, and its node restarted before any post accepted (91000024). It is now excused if no other disk got it. A disk that is only full or read-only is no excuse.
