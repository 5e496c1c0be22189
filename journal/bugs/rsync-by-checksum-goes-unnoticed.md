# A tablet that `rsync -rc` has put back can vote for what it forgot, and so allow a branch
- State: open
- Kind: wrong
- Case: none
- Found by: a developer (a model), while fixing a related bug
- Test: no test yet

A restore is noticed by the times of files, and that command leaves unchanged files alone.

It has no fix yet.
