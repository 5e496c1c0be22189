# Tablets that shed together left a segment at the post alone
- State: fixed
- Kind: loss
- Case: the audit's `keepers-out-of-reach`
- Found by: the audit
- Test: `TestTabletsThatShedTogetherLeaveNothingAtThePostAlone` in `internal/protocol/ledger/keep`

**How it showed.** Three tablets had room for one copy of the stream between them. When the post's disk was then emptied, updates 1 to 16,384 were gone. It happened in one run of four on a
busy machine, and once in CI.

**What the disks said.** I listed every disk's files 50 times a second. All three tablets held old segments 0, 1 and 2, and had room for one. The plan was that they keep 0, 2 and 1. They ended with 1, 2 and 1.

**Cause.** A tablet sheds a segment when the post's proof of it comes, and the proofs come one at a time. After its first move it worked the plan out again, from its own new state and the others' old answers. That
plan gave segment 0 to another tablet, which was following the first plan. Each counted a copy that nobody had promised to keep. The fetch that repairs this came too late. Asking for proofs had widened a gap that was always there.

**A wrong guess.** The disks showed a sixth file, and I thought that the case had outgrown its own premise. That file is only made ahead of time.

**Fix.** A copy counts only if its holder cannot shed it without first hearing what this tablet has shed (`keep/turns.go`). Tablets take turns in the plan's order, which the rounds of the roll make safe with no new message. A
tablet also waits for a fetch that the plan asks for. Segments with six copies or more need no turns.

| variant | runs of 3,000 in which a segment was at the post alone |
| --- | --- |
| Before | 1,160 |
| With turns | 22 |
| And with each disk's order of shedding worked out afresh before fetches are planned | 0 |

In those 22 the first tablets' choices left the last with more single copies than it had room for. A fetch mends that, but the plan found no taker, since it used an order from before the other disks' moves.
The audit's case then passed 30 times of 30, at a load average of 89.

**Not built.** A plan that stays the same as its moves are made would need no turns. It cannot look at what later disks hold, so it would drop segments that only the first disk has. Freezing a tablet's choice until it is carried out
still fails when two tablets choose from different answers.

**Cost.** A tablet can stay over its quota for 15 s longer. After that it sheds on the post's proof as before, since it would otherwise stop storing for one broken or slow neighbour. A fetch over slow links takes longer
than that, and until it ends the status warns of too few copies.
