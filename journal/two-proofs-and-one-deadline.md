# Two proofs and one deadline

A tablet [shed on the post's proof](shedding-on-proof.md) alone. Testers then found one delay after another in which the post's copy could die: a turn, a pause, a busy disk, a relay, a sync.
The first three each got a timer, and the last two stayed open. No timer can end the kind, since a copy can also die just after the deletion. A second copy can.

So a tablet now needs two other disks' proofs, and one deadline runs from its question to the `unlink`. The disk's job looks at the clock, and deletes before it syncs anything.

## When one proof must do

| option | verdict |
| --- | --- |
| Always two | A site whose tablets cannot hold the stream between them would stop accepting for good. [K8](bugs/K8.md) has the argument. |
| Two wherever the answers show room for two | A new spare has the room at once, and the copies hours later. Every full tablet would stop storing meanwhile, and so would they for a dead card or a false claim. |
| **The same, while the second copy makes progress** | Chosen. The wait ends 15 s after the last progress, and progress counts until the stream starts another segment. |

Only the last was built. The post warns of all that is on one disk. A second reader found that the wait ended sooner than it must. Now it ends [only for a tablet that the post cannot do without](bugs/slow-second-copy-is-not-awaited.md), after 18 s.

## What it costs a large site

The figures are from the two tests in `keep/large_test.go`: 80 tablets that run short apart, and 240 that do so together. Each gives the bytes a second on the busiest link, and the segments that the post reads for each that it writes. The tests allow 400 and 64.
Each row adds one change to the row above.

| | 80 apart | 240 together |
| --- | --- | --- |
| One proof, as before | 208, 24 | 271, 42 |
| Two, each in answer to the tablet's own question, with a deadline learnt from 1 s | 641, 41 | 891, 75 |
| A deadline of at least half a turn, which is 20 s there | 482, 31 | 596, 47 |
| Overheard proofs count | 584, 24 | 549, 40 |
| So do those from before the tablet ran short, within the deadline | 310, 16 | 546, 39 |
| Five lower numbers keep to the plan, and not eight | 286, 13 | 453, 29 |
| Three do, and only segments with six copies share proofs | 277, 12 | 440, 28 |
| A tablet shares within three quarters of what it holds, and not half | not run | 433, 24 |
| A tablet does not go out of its way to shed what it is proving; the deadline is 1 s longer | 252, 10 | 408, 25 |
| One challenge names both members | **241, 10** | **397, 25** |

With 800 tablets apart, the last row gives 417 bytes and 13 segments. That is just over what the tests allow at their own sizes.
A tablet's proof carries its certificate, and is nearly half of the last figure. The fewest copies of any segment in those tests fell from 16 and 10 to 10 and 7.

## Wrong guesses

- An [earlier entry](bugs/paused-tablet-sheds-on-an-old-proof.md) held that a slow post rules out a deadline from the question. It only needs to be learnt: the first proofs come too late, and show how long to allow.
- Twice the last time, with a floor of 1 s, was too tight where readings take anything from 0 to 1 s. So many lapsed that four tablets took over 15 s to shed. It is now 1 s plus that.
- Choosing the second prover by lowest number, and not by a draw, saved nothing: 463 bytes against 452.

## The finer rules

[The manual](../docs/design/durability.md#shedding) gives the main rules. These complete them.

A second copy is *late* after 18 s with no progress, or longer on a large site. Progress counts only until the stream starts another segment. If two other tablets are then within their room,
or the post wants no receipts from this one, it keeps its copy and stops storing. It still delivers, and the post takes another witness. If the post's beat shows for 4 s that it has found none,
the tablet goes by one proof, until it next has two.

The post warns of all that is on one disk. An import needs no proof for the blocks that it has just read from its stick.

A copy can be lost after it is read. So one deadline runs from the question to the deletion, and the disk's job checks it just before it deletes. If it has passed, the tablet
keeps the segment and asks again. It also keeps it if the disk refuses to delete. The deadline is 1 s, plus twice what the last proofs and the last deletion took, so that a far tablet or a slow card can shed.
It grows at most eightfold at a time. Where 64 members answer the roll it is at least 20 s.

Three tablets could each shed on the other two's proofs. So a tablet's proof counts only if it is from a later round than the asker's own last proof of that
segment, or from the same round and a lower number. The last in that order keeps its copy.

On a large site tablets share readings. For a segment with six copies or more, a proof that another tablet has asked for counts too. Such a segment is *plentiful* if the post and three more members claim it. A tablet whose own claim others may count on counts only members with
lower numbers, so the lowest three keep to the table. Any other sheds a plentiful segment that the post is reading anyway, unless that is in the quarter that it would miss most.
Before it asks for a reading of its own, it waits a random time of up to 20 s, or less on a smaller site.

| limit | value |
| --- | --- |
| What a link carries | About 4 messages and 400 bytes a second, with 240 tablets that are all full and each shed every 40 s. |
| What the post reads | About 25 segments for each that it writes, on that site. |
| An answer | One message. The worst pattern of 4,750 segments, which is 72 hours, takes 659 bytes. What does not fit goes uncounted. |
