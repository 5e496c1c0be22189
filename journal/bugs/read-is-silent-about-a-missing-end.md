# `read` and `export` exited 0 on a record that lacked its end
- State: fixed
- Kind: wrong
- Case: `operator/read-is-silent-about-a-missing-end`, `operator/read-of-a-damaged-folder-exits-0`
- Found by: an independent tester (a model)
- Test: `TestAMissingEndFailsEveryCommand` in `internal/host/stick`

A stick had the mark for 250 updates and held 192. `read` printed those and said nothing. So did `read` of a folder whose segment was cut in half.

**Cause.** This is the root of a dozen bugs. The offline commands opened a folder as a node does, and a node shrugs at damage because the mesh will mend it. They then
counted what they had copied. `read` saw a gap only if an update followed it.

**Fix.** Exit 0 now means that nothing accepted is known to be missing. `ledger.View` tells what a disk has marked, lacks, holds beyond its mark, keeps as a branch and is owed.
All three commands take their outcome from it. Each trial of the campaign ends by reading and exporting every disk, in half of them also with files cut, and holds the result
against the node's own reader. With `read` made to succeed whatever it lacks, 93 of the first 200 seeds fail. With only its checks of the end taken out, 7 of 30 do, and that is now a planted bug.

A busy node saves its mark and its packets apart, so its disk often looks short of one or the other. An export therefore
waits for a mark that covers what it first saw, then for that mark's packets, and leaves out the rest.

**Wrong turn.** The campaign's first check wanted an export to have all that the reader gets before a hole. It cannot: the packets just before a hole may have lost their signature, and a
stick takes none without. Seed 39 showed that. The export fails there, which the check now allows for a disk with a hole.

**Cost.** `export` of a tablet that has shed history, and `read` of such a stick, now exit 1. An export reads again whatever the stick has and the node lacks. A node that
is stopped with a short log is waited for, for 3 s. The campaign takes about 40% more processor time. A tablet that is simply behind the site, and does not know it, still exports with exit 0.
