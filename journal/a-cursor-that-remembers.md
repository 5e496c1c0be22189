# A notice that no node can take back, and a tail that is no branch

Three kinds of wrong answer showed in some tens of thousands of campaign seeds, and the first again in the next 800. Each is kept as a trial.

## A branch that came back after its notice

A node told its reader that a branch was stranded, came back with an old disk, and handed the branch out again (seeds 9000678 and 20000760).
In both, the new post's disk was full, so the new term had no update yet. The reader's cursor still named the old term, and the node had forgotten the new one.

A node cannot know that its disk is old, so the memory must be the reader's. The only thing that a reader keeps is its cursor.

| option | outcome |
| --- | --- |
| Wait for neighbours after each start | Tried earlier for read-only cards. It cannot help a node that has none |
| Always name the new term in `resume` | Right, and the least code. But the released docs said "undo what you read after `resume`". A program that does so by comparing cursors would undo nothing, at every branch |
| Add a field to the cursor | Programs parse its text, and those that ignore the field gain nothing |
| Hold the notice until an update follows it | `resume` stays a plain cursor, and the next update names the term. But a thief's updates on an idle site would never be taken back |
| **Hold it for 5 s at most, and then name the term** | Chosen. It replaces the wait for the facts to be saved |

What is left is a disk that is rolled back between a reader's notice and its next request. The reader then gets the branch again, and a second notice.

## A post that could not deliver what it had accepted

In seed 8001357 the post lost power 14 ms after it answered, and was then alone. It held the update, and not its mark, which it saved only every 2 s or with the next batch.
[An earlier entry](nothing-on-hearsay.md) had turned down a sync for the mark as a cost to every acceptance. That was too gloomy: the post can sync it while its witnesses do.

| when the post saves its mark | outcome |
| --- | --- |
| With the next round's record, unless a publisher waits | No more writes on a steady stream. But a busy compressed feed has a round every 250 ms, and its answers took 508 ms |
| At once | Answers as fast as before. With syncs of 50 ms it held batches up, and one test accepted 18 updates where it wants 20 |
| **At once, unless a batch is due** | Chosen. It costs the post up to one small write a round |

On four rings at 80% of their cuts, saving at once moved the median p99 from 2.22 to 2.23 s.

## Updates marked as recovered, with no branch

The only copy of an unaccepted packet was damaged, so the post opened a term before it. What followed was stranded like any branch, and came back as `recovered` if its publisher
had given up (8006585, 8011108, 6002760, 8002695).

| option | outcome |
| --- | --- |
| Let the checker allow it | That allowance had just been taken back |
| Publish them unmarked | They would come late with no origin, and could replace a newer update |
| Keep them, with a new fact that says where a term's acceptances ended | A new stored format, to keep packets that nothing would ever read |
| **Drop them** | Chosen. With its mark saved before each answer, the post knows that no publisher was told of them |

It drops them only if it was not promoted, and has no doubt of its own record. This is the one place where a verified packet is deleted with no other copy. It would be wrong
only if the post's disk was silently rolled back, and then damaged, and every newer copy was lost too. A tablet that got such packets before the damage, and was away for the poll, can still bring
them back as recovered. No seed has shown that.

## A witness a minute behind

In seed 6000847 the last update was accepted 65 s after publishing ended, which broke `eventual`. It looked like the checker's fault, since no node can deliver what is not accepted. But the post had
run 2,400 packets ahead of its only second witness, behind a link of 40. Its limit of 400 applied only while acceptance stood still, and here that crept on. It now also stops at 1,600 once
acceptance is 1.5 s late. Of 40 variants of the trial, 23 failed before, and none after.
