# The final record gave no file back, and had no subjects
- State: fixed
- Kind: loss
- Case: upgrade/final-record-gives-no-file-back
- Found by: a tester (a model)
- Test: `TestAStickGivesBackEveryFileAndSubject`

After the runbook's last step the keys are wiped. `read` printed each part of a file with no bytes, and only a node with keys could put them together. `closed` did not say which road.

`read --files FOLDER` now saves every version, with the reader that nodes use, and plain `read` says when there are files. The record has the subject as a last column, and marks removals. The runbook has the step.

A stick can only be read from its start, so the parts are first copied into one spool. Reading it again for each file would take a pass over the whole log for each photo.

Cost: room for the files twice over while the command runs, and a fifth column on rows that have a subject.
