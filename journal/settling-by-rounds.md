# Settling a branch by rounds

## The problem

The rescue of stranded branches had 1,361 lines, and only the claims had tests of their own. Rounds and settlements were two floods, and each link kept a list of the settlements that it had carried. The post had a record for each
stretch of a branch, with its own packets, patience, back-off, updates set aside and pending settlement.

Reading it showed a case that no test had. An update across two holders' stretches would be published only if the post met them in the right order.

## What changed

**A settlement starts a round.** It lists what the post has published of whatever is still claimed. Each holder adds that to what it knows, and claims the rest. So there is one signed message, only the newest counts,
and a link needs no list. A holder that has missed a round claims again, and the next round lists it. Settlements no longer outlast a term, which costs one more fetch of whatever a holder had to keep.

**The post's progress is two sets of packets,** those done and those postponed. A block that cannot be verified, an update that lacks its start, and one that may lie in a hole are all postponed, and tried
again every 10 s. Nothing postponed is settled, so its holder goes on claiming it, and the order of holders no longer matters. A forged block is the fetcher's business, as it is for history.

**A sweep goes round the history once,** from where it last found something, and needs no hint of where to start. It reads its own packets 1,024 at a time. Reading 8,192 at once had held a node up for 2.7 s on a slow disk.

| | before | after |
| --- | --- | --- |
| Lines of the rescue, its claims, its messages and its wiring | 1,361 | 1,195, and about 50 more in the sets of stretches and the fetcher |
| A branch of 21,000 packets over three bridges of 100 a second is back at | 140 s | 140 s |
| Share of the cut a minute after a heal, flat out | 0.981 | 0.981 |
| Tests that need no ledger | 3 | 21 |

I had hoped to save 550 lines. What is left is mostly the care for full and failing disks, each part of which has a test that needs it.

## What failed

**Fetching a branch onto the post's own shelf.** The post then published only from its shelf, a restart fetched nothing again, and the branch had one more copy. It was 40 lines shorter, and passed every test and the campaign.
I knew that it needed twice the branch's size, and thought a post's disk large enough. The audit gave the post room for one and a half: its disk filled, and it refused everything for good. Freeing the shelf
as it goes would not do, since the log gives room back in segments of 17 MB. So fetched packets stay in memory, 4,096 ahead at most for each stretch. Those that wait for a hole count as ahead, or a whole branch could pile up there.

**A pass for each run of packets,** with its own rest and its own place to go back to, was my first form of the post's progress. It was 33 lines longer than the sets.

**Asking for all that is claimed.** A claim starts at a block, and so includes packets that the post has in its own log. The search for those ended at the post itself, and nothing was fetched.

## Not built

| option | why not |
| --- | --- |
| No settlements: each holder looks for its updates all the time | It cannot tell "not yet" from "not there", so it would read its history again and again |
| One claim for each term, from its first packet to its last | The post would search for the gaps for ever, on a mesh that should be quiet |
| Settle as the rescue goes | Each settlement ends in a block with an update that is not there yet, which costs its holder a reading of the whole history since the fork |

## The end of an update, left alone

Seed 130 of `TestRandomBadDisks` left a holder claiming one block for good. It had found an update of 84 packets in the stream, and dropped the block with its start. It kept the next block, which also began an update that
was never finished. A later term forgot the settlement, and its post could not read the update whose start was gone. Nothing was lost, but the holder's status said "stranded" for ever.

| cure | verdict |
| --- | --- |
| Keep the blocks that lead up to a kept one | Not built. Updates straddle nearly every block, so one unfinished update would keep the whole branch |
| Settle every end whose start nobody has | It failed a test, rightly: it calls settled an update that is yet to be published |
| Settle such an end only if the post's log has its publisher and counter | A second reader broke it. It also settled an update that took turns with the known one, and a holder that has shed deletes on a settlement alone |
| The same, if the log's update also ends with those bytes, and no other update in those packets is in doubt | A third reader broke that. The known span covered packets that came later, and settled them unread |
| And only the packets of the block that has just been read | Kept. If a start comes later, the whole is compared at once, before that start is settled. An end that spans several blocks, or was once in doubt, can still stay claimed for the term |
