# Subject reader stops at a branch it never read
- State: open
- Kind: wrong
- Case: `clients2/subject-reader-stops-at-a-branch-it-never-read`
- Found by: an independent tester (a model)
- Test: `test/open/clients2/subject-reader-stops-at-a-branch-it-never-read.py`

**How it shows.** It takes one ordinary fault. The tester saw this: `subscribe --subject orders/ --cursor`, stopped on the losing side of a split, exits 1 at its next run with "discard what you read", though it printed nothing of the branch. The winner's order is not printed. `--urgent` is right. 89f110f passes.

**Cause.** As the tester read the code: cmd/tidecast/cursorfile.go `passTo` saves the passed place over the last printed one. client/subscribe.go keeps that (`given`) only in memory.

It has no fix yet.
