# A revocation ends its term

**The problem.** A revocation listed the terms that a key could keep, and a thief with the running post [could add to the last of them](bugs/K22.md). In the test, a tablet that knew of the revocation delivered 90 updates, of which 70 were the thief's.

| option | verdict |
| --- | --- |
| Leave it: the thief's tail looks like a lost post's | The earlier verdict, and wrong. The same is true of a restarted post, whose updates are withheld. |
| Recover a stranded tail up to the cutoff, and withhold the rest | That admits by number, and the thief can sign other packets for those numbers. |
| Withhold all that is stranded of the key | Built. It reuses what doubted terms had. Alone it misses three ways in, where the tail is never stranded or is already back. |
| **That, and the cutoff ends the term** | Built. Marks and openings stop at the cutoff. A term that builds beyond it, or recovers from the key unknown to the revoking node, is void like one that builds on a thief's term. |

The cutoff is now the greater of the node's log and its mark, so a tablet that is catching up ends nothing that it knows to be accepted. A flag tells the new cutoffs from the fifth release's, beyond which sites have built.
The shared key of a first-release site gets the flag only when the acting post is revoked, since a trusted post is otherwise still publishing under it. Its branches are withheld only if a revoked member led them: at first all were, and `site upgrade` then stopped an honest recovery.

**A mistake on the way.** A void post's repayment made the thief's tail look as if it were back, so it was withheld with no warning, and `republish` found nothing. A repayment now counts only if the revoking node knew of that recovery.

**The cost** is one `republish` after revoking a post whose tail the revoking node lacked.

**Two things that this missed.** A dismissal and an adoption each still named a whole term, though a term now had a part that stays and a part that does not.
So [a second revocation dropped 20 updates in silence](bugs/second-revocation-drops-accepted-updates-in-silence.md), and [5 of a thief's got in behind a recovered one](bugs/thiefs-tail-gets-in-behind-a-recovered-update.md). Both now say how far they go.

| when two revocations differ | verdict |
| --- | --- |
| The greater cutoff counts | Not built. To repeat the command among the thief's tablets would admit all that they had heard. |
| A node that hears no post gives no cutoff | Not built. That is the usual state just after the post is stolen. |
| **The lesser counts, with a warning** | Kept. It is the only one whose mistake the operator can undo. |
