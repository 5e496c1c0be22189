# The post decides whether a recovered update is superseded

**Problem.** "Newer" meant the higher term, and then the higher number, in the state and in four readers. But terms count elections. They jump by a thousand or a million to win one, and say nothing of time.
Testers showed seven ways in which an old value beat a newer one for good: by a rerun, a retry, a late `promote`, and `republish`, after which the post could never change the subject again.

Only the last option was built, so the others have no figures.

| option | verdict |
| --- | --- |
| Open a higher term before `republish` | Mends one of the seven. |
| What the stream has always wins | Needs no clock. But a rerun that is half done keeps reading 12 of 40, and all that the losing side learned later is lost to the state. |
| Times alone | A retry is stamped later than what followed its first copy, and one wrong clock freezes a subject. |
| Each node decides, as it did for removed subjects | Every new tablet needs all packets since the fork: 41,218 for three subjects in the testers' case. |
| **The post decides once, and marks the record** | Chosen. Readers go by the mark and by numbers. |

**The rule** is `follows` in `ledger/repeat/later.go`. The recovered update is compared with the one that holds its subject, which may be a removal. The first of these that applies decides:

1. The holder is from before the fork.
2. They have one publisher, whose counter orders them, unless [its key was reused](bugs/key-reused-across-a-split.md).
3. One history had both. Of a retried update's two copies either may be the first, so only to follow one counts.
4. The post accepted the holder after it had heard of the stranded packet.
5. Their times. If the stranded one is from the future, or time ran backwards at the fork, by over 10 s, the holder stays.

**Retries.** The holder may be a retry that the post took for new. Once its first copy comes to light, all versions since the last that nothing could follow are ordered again by the same rule, each by its first copy.
If the latest is not the holder, the post logs it a second time, marked `again`.

| option | verdict |
| --- | --- |
| Judge each stranded update against what retries have replaced | The rule before. It stopped further harm, but left the subject at the retry. |
| Read the branches in reach in order of time, for updates that have a subject | Built too, since it spares a copy. It does nothing for a value that the winner had delivered, or for a branch that comes later. |
| A record that only the state reads | The stream stays free of copies, but its readers and the screens keep the older value, and the state is no longer their fold. |
| **A marked second copy** | Chosen. Every reader that applies what is not superseded ends right. Crews' reports are restated in the same way. |

The copy waits until the branches in reach are in, since a later update on them often makes it needless.
At first any stranded copy dated a retry. So a frozen post's unaccepted try brought a second copy after a sure takeover, which the fault test found. Now only a side that a forced term has parted counts.

**Wrong guesses.**

- *Judge it as it joins the waiting room.* A new update of its subject can pass it there. It is judged as its last piece is packed.
- *Echoes need no change.* With times in play, a recovered event can now beat the winner's later one. Its successor must then not be an echo, so echoes use the same rule.
- *A holder that is older than the fork shows a wrong clock.* It may have been recovered from an earlier branch. Under load, 6 of 759 recovered updates were wrongly superseded in one run. Only packets' times count now.
- *The old doubts can go.* Pages of earlier releases hold the old rule's results, and a fold of their packets must agree with those. It stays in `fold/doubt.go`.
- *The stranded copy is the first.* [It may be the retry](bugs/retry-on-the-losing-side-supersedes-a-newer-value.md).
- *Memory will do for retries, since a new post reads the branch again.* Its holders may have let it go before a third side comes. So the stranded copy is logged. As an echo it would be an empty update for each subject of a rerun, so it takes no number.
- *Wait for any hole that could hide a later update.* [One bad packet then held back every order](bugs/one-bad-packet-keeps-a-branchs-orders-out.md). An index of subjects by block would be exact, but costs an unbroken stream an entry for each update. The table and the doubts cost it nothing.
- *What has no mark of superseded holds its subject.* [The state may have dropped an unjudged update](bugs/unjudged-update-lets-a-third-side-undo-the-newest.md).

**Cost.** The post reads its log since the fork before it recovers an update with a subject, 1,024 packets each 30 ms, and keeps about 200 bytes for each subject and publisher there. Neither was measured.

**Limits.** A spare goes on from the post's time to within 3 s, if it has heard a packet being made. Clocks that differ by less, or that are set during the split, decide wrongly between updates that nothing else orders.
Rule 4 outlasts a restart, but another node that takes over does not know what the post had heard. The post keeps 64 versions of a subject, and [more where that proves too few](bugs/many-retries-bury-a-later-value.md).

## Edge cases

- The post orders two updates by their publisher's counter, or by a history that had both. A retry is as old as its first copy, and whatever it accepts after hearing of a stranded update is the later.
- While a branch is being brought back, a keyed update with a subject and no stamp waits for it, up to 30 s. After that, or if it is urgent or part of a stream, it comes marked `unjudged` and not `recovered`. Apply it: if it was a retry, the true value comes `again`.
- An event that both sides heard can come `again` for the same reason. That copy has a name of its own, and need not be `recovered`.
