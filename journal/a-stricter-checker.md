# Taking back the checker's allowances

## The problem

Of 40,000 fresh seeds, 28 failed, and some of those looked like the checker's own mistakes. Meanwhile the campaign and the checker had been
loosened in several places, each time to get past a failure. One of those changes, larger segments, had hidden a stall that stopped a site for good.
So a pass meant less than it seemed to, and a failure could not be trusted either.

## Keep the trials first

What a seed draws changes whenever the campaign does, so a table of seeds that once failed soon tests something else. Faults that a scenario cannot
describe were closures, and could not be saved. They are now values, and a trial is a file. Before changing any draw, I wrote the 23 known seeds to files,
and checked that each of the 17 that still failed gave the same `accepted.csv` from its file as from its seed.

Being able to edit a failure paid more than I expected. Deleting one line showed in a second that a tablet 100 s behind needed its read-only card, and
not its frozen reader.

## What the 17 seeds were

| seeds | whose | cause |
| --- | --- | --- |
| 3004755, 7751766, 7755810 | Checker | Two updates of one byte were alike, and a recovered one was taken for the other |
| 3019248, 7740024 | Checker | An island had heard of a newer term, and could not reach its post. The checker saw a branch only where two different updates shared a number |
| 213284, 7742949 | Checker, mostly | A promoted spare had to fetch the log over a link of 40. In the second that takes 82 s, and `rate` was due after 60 |
| 3011046, 7756680 | Product | A mark is sent once. A node that was in another term dropped it, and on an idle stream no other came |
| 3000762, 7740228, 7756293 | Product | An import on a small tablet shed what its reader had yet to read |
| 7541277, 7752162 | Product | Shed history got only spare frames |
| 2006345, 7530410, 7541044 | Product | The governor: no limit in a term's first seconds, and slow links in series |

3019248 had been put down to colliding bytes too. All its updates have 1,024 bytes, and it still failed once those were cured.

## Which update is which

| way | result |
| --- | --- |
| By the bytes, with a guess where they collide | What we had. It reported 7 duplicates in three seeds, none of them real |
| Make all updates distinct | Not built. One byte has 256 values, so the shortest updates would go untested. A feed repeats its lines anyway |
| Have nodes hand over each update's publisher and counter | Not built. Readers do not get those, so the checker would be trusting something that no application sees |
| By the number that the publisher was told, and by a recovered update's origin | Kept. The three seeds pass, and a test shows that it catches a duplicate whose bytes are just those of a right run |

The origin is the node's word, but an application gets it too, and it can be checked: that place must have held those bytes. A guess is left only for a
number of which the publisher never heard, and there the updates are indistinguishable to everybody.

## The allowances

| allowance | now |
| --- | --- |
| Updates that awaited a witness got the time that the witness's link needed | Gone. They are a backlog from the post, like any other |
| An update could be marked as recovered after damage to the post's log, with no branch | Gone |
| A promotion that changed nothing let the checker expect a branch. The campaign used one to cover a stolen tablet | Gone. The theft is in the records instead |
| After any second promotion, a stranded history could return any number of times | Each leaving and each return needs a cause of its own. The simulator also fails a node that returns to it without a later term |
| Segments of 512 packets or more | From 128 again |
| No quotas with rot, frozen readers or a damaged post | All drawn. Only the one node that keeps the last good copy from rot has no quota |

I expected the first two to fail seeds at once. I have seen neither fail one.

## Four allowances that I added

Each is for something that no product could do, and each has a test or a count that holds it to that.

- **A post that must fetch a long log.** It cannot tell a retry from a new update until it has the log. It gets the line that a tablet has, 45 s of its
  max-flow, and only the time that 85% of that flow needs.
- **A disk that takes no writes** is no witness, cannot lead, and cannot answer a poll, since an answer is a synced promise. The simulator records when that
  starts and ends, and judging resumes a minute after the end.
- **Photos at a window's end.** In a light feed, two photos offered in the last half second were a quarter of the window, and broke `rate` with every delay under a second.
  What the last 5 s hold beyond the 5 s before the window now counts as a rise in the load.
- **Shed history that is lost with a disk.** Tablets with no room for three copies shed down to fewer. The checker could have read the disks at the end
  and owed only what they hold, but then a node that deleted too much would excuse itself. So the checker stays strict, and the campaign sets a trial aside only if
  some node had warned of too few copies and a packet is on no disk in reach. It prints how many it set aside. At first that let off every breach but of
  `durable` and `prefix`, and needed no fault, so a node that warned and then deleted a last copy did excuse itself. Now a disk must have been
  damaged or be out of reach, and only what readers lack, with the rate and delay, is let off.

## What the new draws found

The first 3,000 seeds with them failed 16, against about 2 with the old draws. Nearly all were readers that starved behind shed history or behind a jump
to the latest, which were known from real processes and had never shown in the campaign. These were new:

- The governor ignored a tablet whose card was read-only, so behind a slow link it fell 100 s behind and stayed there.
- On a fading link a tablet stood still for 15 s. I blamed the link's probes, which slow down to four a second. That was wrong: the other end already probes
  twenty times a second. The seed passed once the scheduler stopped taking honest missing rows for a forgery.
- A witness that had stepped over a gap vouched for the packet in which an update ended, and lacked the one in which it began. Each packet was on three disks, but
  only two held the whole update. It takes a reader from the latest, a full disk at the other witness, and an update that straddles the mark. It showed once in 1,200
  seeds that were picked for small segments and bad disks, and in 5 of 40 variants of that trial with larger updates. With the witness waiting for the start, none fails.
  One of the five did at first, because the simulator never looked again at a gap that had filled.
- A tablet that had jumped did not serve the part of a block that it held before its gap.

The three planted bugs are still caught: by 59 of 60 seeds, 43 of 60, and 16 of 360.

A feed offered flat out is 8,000 updates a second to compress, twice, and to expand at every reader. With those, 200 seeds took 394 s of CPU, of which over 60% went on
compression. Feeds are now held to 800 a second, which fills only slow links. So the campaign does not try a fast link that is full of compressed updates.

## Findings as values

The report found a finding's tablets and times by matching the checker's English with a regular expression. A sentence that had no time in it had none on the
map, and tablets after the fourth had none at all. A finding is now made from values, and its text is written from those. `result.json` keeps its lists of
sentences, and gains `findings`.

## What still fails

With the new governor, four lots of fresh seeds on four successive commits failed 2 of about 3,900, 0 of 2,936, 2 of 2,234 and 0 of 4,451. None of those four broke `durable`, `prefix` or `eventual`.
The failures that are understood and not cured:

| kind | seeds | why it stands |
| --- | --- | --- |
| With one fast witness and no second, the post takes in 1,500 to 2,500 packets that it cannot accept. A tablet behind a link of 40 then has a long backlog, though by accepted updates it is short | 2006345 (kept as a file), 108775 | The post may run some seconds ahead of its mark, and that is a minute of a slow link |
| A tablet behind one slow link, whose neighbours keep only 256 packets, does not get its gap in time | 200859, 301572 | It costs time only |
| A tablet with a read-only card tells its reader of a branch, restarts, and hands the branch out again | 302283 | First, a node that started read-only waited to hear from its neighbours. Seed 5002833 mended the card before the restart. Now a node that could not save the new term names it in the notice's cursor, so the reader remembers it, and the wait is gone |
| A post is rolled back to before its first term, a second into the site's life, and is answered by two tablets that have no link to a holder yet | 201325 | Cured since: see [a post's first start](a-posts-first-start.md) |
| Two disks are lost from a stranded branch that its third holder had shed, after a warning | 216759 | Probably nothing could have kept it, but the campaign cannot show that, so it counts as a failure |

## Later: three judgements made exact

| judgement | what was wrong | now |
| --- | --- | --- |
| Which update a recovered one is, where its publisher was never answered | It counted on from the last answered update, across a block that was lost. Seed 8002695 had 7 duplicates of one-byte updates, none real | Recovered updates whose bytes leave no doubt place those around them. The same records show none |
| Photos at a window's end | A photo just before the window cancelled the allowance for one at its end (8012176, 9001762). It also spared up to 5 s of anything | Only an update over a hundredth of the window is spared, for 2 s plus its time at the cut, and never under overload |
| Shed history that is lost with a disk | After a warning, any fault on any disk excused any lost update. Yet it did not look in stranded branches, so 216759 failed | The simulator compares a disk before and after each fault. The first update that a reader lacks must be in a block that was damaged, or that no other disk had |

In 216759 the third holder had shed by the rules, on the word of two disks that were both lost later. None of 60 variants of that trial fails now.

## Twenty thousand seeds on one commit

Seeds 50,000,000 to 50,019,999 gave one failure, against 7 in 20,007 before these cures. None broke `durable`, `prefix` or `eventual`, and the first four kinds under "What still fails" did not show.

The one is 50007339: tablets that keep 512 packets, flat out at 1,200 a second. The window lets a tablet be two seconds behind, and its neighbours have by then shed what it needs. [Pressing](pressing-for-a-gap.md) has the
tries. Keeping the newest blocks whatever the quota would pass, but only by undoing the small segments that the campaign draws on purpose.

Seed 9012264, of that kind, was kept as a trial when it passed by chance, and failed again within the hour. It is now held only to `durable`, `prefix` and `eventual`, and is listed as a miss.

After two more small cures, the next 20,000 seeds gave four failures, so one lot flatters. [Later seeds](#later-figures) are below.

## Later figures

These stood on the performance page until it was measured afresh.

*Figures of commit 1920755a.*

Of 2,500 fresh seeds of the [campaign](../docs/laboratory/simulator.md), four broke a promise. One repeated a report, which breaks `prefix`. The others broke `receipts`, `rate` and `delay`, and none `durable` or `eventual`.
They ran as `tidecast sim --campaign`, in batches of 250 from seeds 96000000 and 96010000. [Known issues](../docs/known-issues.md) has those trials.

In cc24e33, three planted bugs were caught by 59 of 60, 39 of 60 and 11 of 360 seeds: `go test ./internal/lab/campaign -run PlantedBugs -planted 60 -v`.
