# Auditing from outside

The simulator, the cluster and the checker share the product's packages and one reading of the promises. The
[audit](../docs/laboratory/audit.md) was written from the manual alone, to find what they all miss.

## Seeing a sync

| Option | Outcome |
| --- | --- |
| The cluster's undo journal | Not used. It runs inside the node, so it trusts the node's filesystem layer, and it shows a missing sync only if a power cut lands in the gap. |
| A FUSE filesystem in memory | Chosen. The program is unchanged, and every acknowledgement is held against the time at which each disk synced that update's bytes. Four meshes of eight nodes use about two cores. |

The campaign's three planted bugs each failed the `quick` story on its first run: an acknowledgement before the sync (2,969 of 3,114
acceptances flagged, and 40 updates lost), one receipt counted twice (200 of 3,053, and none lost), and a post that skips its poll
(554 acceptances while barred). The second shows what the disk's view is worth: a check of losses alone would have passed it.

## What it found

No run lost, repeated, reordered or changed an update. Two faults cost too much time.

**`tidecast publish --patience 5s` hung for 60 s** if the post died before a stream's first answer. Go's HTTP client does not return
from a dead connection while the request's body waits for more. The audit's own streams had the same bug, and I first read their
stall as the post accepting half the load, or nothing. The command's 60 s, in the same record, gave it away.

**A long stranded branch missed the deadline of `eventual`.** Its pieces were sent as messages that a link thins to 20 a second, and each
block was called for only once the last had been admitted. The campaign's branches last seconds, and the free 60 s covered them. With
short stand-in payloads the simulator cannot show it at all, since many pieces then share a frame.

| Pieces | Recovered a second, idle, on a cut of 281 | Simulated: 23,600 stranded, links of 400, everyone has all at |
| --- | --- | --- |
| Thinned, one block at a time | 73 | 536 s |
| At once, one block at a time | 135 | 192 s |
| At once, and the next block called while the last is admitted | 165 | 163 s |

That mends `eventual` on all three seeds tried, but at a load of the whole cut one seed then had a share of 0.82, and another a backlog
of 6.4 s. The same links and partition with no branch kept every promise in the simulator (shares of 0.90 and 0.95), so I took the
pieces' air time to be the cause. That guess was wrong: in both runs a recovered update of 1 MiB came in the judged time. The backlog
steps by its 4.2 s at once, and a window of 20 s that ends inside it loses up to 21%. The check is unchanged, and still fails there.

Pieces still take one path, so a wide cut does not help them. Moving a branch as a lane of the scheduler would, at the cost of a
second direction of flow for a rare event. I did not build it.

That scenario also raised two false alarms in the project's own judges. The simulator never looked again at a disk on which its first
search had found nothing, and called `durable` broken. The checker took the nodes furthest on for the holders of a branch that they
lacked, and gave them no time to fetch it.

Seed 7 raised two more alarms. Both changes to the audit were right in kind and, on a second reading, too wide.

- Ten updates seemed accepted on two disks. The third had kept them, unsynced, through a power cut, so no sync ever showed them.
  Counting every spared sector as durable also counted an update whose ends were spared and whose middle was lost. Sectors
  now count up to the first tear, and the rest once that is mended.
- A reader that moved across a partition was told to undo everything. Its new node had never heard of the cursor's term, so could
  not know the fork, and waiting would hang for good if that side were lost. The first excuse covered any wholly stranded term at any
  node. It now covers only the far side, until 10 s after the heal. That excuse had room for a real bug: an emptied node gave the
  same notice while the term's record was still on its way. It now waits until it has had no news for 5 s. A cursor that carried
  its term's ancestry would avoid most of the rest, and was not built.

## What the stories had left out

Every story ended with the post up, the same links and next to no backlog. `absence` and `links` fill those gaps, and found no fault in
the product.

`absence` first ran at 70% of the cut, and seed 102 broke `delay` with 10.7 s. The post had slowed to 78 packets/s for the returning
tablet, as it may, and was then clearing the publishers' pile at 98% of the cut. The promise excuses such a pile and the audit does not.
An excuse would have covered the whole judged time, so the story now runs flat out: delay counts from the post's sync, and rate is held
to the whole cut.

That lost the check that the post hides no queue after a late return. So `delay` now has the promise's own rule for a pile, and the light form is back as
`light-absence`. The first form with seed 102 passes by that rule at f7043e0: it clears its pile at 1.4 times the load, with a p99 of 0.94 s in the mesh.

## Whose fault the long branch's misses are

| Run | Miss | What the record shows |
| --- | --- | --- |
| Seed 21 | `rate/catch-up`: three readers 13,000 packets behind ended 227 to 355 further behind | The recovered 1 MiB came 0.6 s into the judged time. In the last 20 s the backlog shrank by 394. On a later commit it came at 14 s and the run passed, which is timing and no fix. |
| Seed 102 | `rate/catch-up`: 4,852 behind, and then 5,385 | The same update, at 1.8 s. |
| Seed 101 | `eventual`, by 3 s | Pieces came at about 100 a second, and one link into the post carried 112. |

The first two are the check's. Its rates rest on updates of one packet after the last fault, and a recovered file breaks that. While a
whole update of 1 MiB crosses a cut of under 340 packets/s at full speed, a reader gets nothing for over 15% of a window. Spreading an
update's packets over the time since the one before would mend the count. I left the checks as they were, since I would have been
changing them with the failures in hand. The third is the product's, and is the price of the one path above.

## Tests that had been loosened

| Test | Verdict |
| --- | --- |
| The wiped bridge | Weaker: keeping up with what is accepted is true of a halted post. The first demand, 1,250 updates in 5 s, is back beside it, and is met. |
| The page cache after a kill | Wider, but it always synced once more, and passed with the sync at the start removed. It now has both cases. The store's tests also pass with 200 seeds in place of 10. |
| The ring of classes | Right: it had asked for a guess. It allowed 110 where 122 is measured, and now allows 120. |
| The count of recovered updates | Stricter: an exact count in place of a floor. |
| The endurance test's outage in hour 0 | Weaker. Without it, memory went from 227 KB to 303 KB after the first catch-up: the log kept its spare buffers for good, up to 2.4 MB with real packets. It now lets them go, and the first form passes, with 248 KB in hour 1 and 251 KB in hour 71. |
| The leak check's exception for net/http | The alarm was false: the server sleeps 500 ms, and the check waits about 430. Ignoring the function would also hide a goroutine stuck in it, so the check now waits twice as long and ignores nothing. |
| The drill stopping its publisher | Right. `--patience 0` asks it to retry for ever, and the shell's `kill` had reached only the `tail` before it. |
| The long stranded branch, healed 10 s later | Right. In the first form seeds 0 and 1 of four made no branch, and accepted under 24,000. Now all four do, and the deadline runs from the load's end in both. |
| The governor's model, given a link's queue | Weaker: steering by lag alone went untested, and that leaves 24.7 s waiting a minute after a fall from 700 to 40. It now runs both ways, and keeps that fall for the queue. |
| The frame fuzzer's check that a prefix is within its head | Dropped with the field, and not restored with it. It is back. |

## Scripted cases

The stories under load passed the first release, which a dozen short sequences could make lose an update. Random faults do not reach a
log of 52,000 updates with one bad bit, or three islands promoted in the right order.

| Option | Outcome |
| --- | --- |
| More faults in the stories | Not built. On links of 200 packets/s a quota first bites after four minutes, and the checks would need an excuse for every hole. |
| Scripts on fast links and ordinary folders, with one judge of the final stream | Chosen. Such a log takes seconds, and a script states how many updates its own damage may cost. It cannot see a sync, which the stories do. |

The first 39 scripts were also run on the first release, and 38 failed. Some of those failed only for want of a new field or parameter,
before reaching their point. One of them mattered: `three-islands` had the middle post publish once more, which gave its
branch a new claim and saved the update. Without that it loses the update there, as it should. A script that fails for the wrong reason proves nothing.

Every sequence that had been reported passed at its first run on the new code. The faults were all in variations, and all three are mended.

| Case | What a user saw |
| --- | --- |
| `key-in-a-hole-after-a-restart` | A retry whose update lay in a hole was rightly Unknown while the post ran, and was published again once it had restarted. |
| `recovery-beside-a-hole` | A stranded update whose retry lay in a hole was published again after 30 s, and was in the stream twice when the holder returned. |
| `promotion-ends-the-wait` | A restarted post ignored `promote`, and waited its 30 s for dead neighbours. |

My wrong guesses: that `promote` raises the term of a post that is accepting (it must be restarted out of reach), and that rot in a log of 200
packets would be read (recent packets come from memory, so that script passed without meeting its hole; it now demands the notice first). I also expected
a term to keep its numbers when the newest block is damaged on every disk in reach. It makes a branch of that block, so `hole-at-the-head`
demands the notice and the updates' return.

One duplicate is left. An emptied post, promoted with an update damaged on every disk in reach, gave its retry number 1,005, and the holder then
brought back number 2. That post has nothing to know the key by, and refusing every new key until the hole is mended would stop the site.

With the new scheduler, `tablet-disks` on seed 2 twice broke `admission/backlog`, with 11.4 s and 7.7 s. A tablet with an old disk, beside an emptied one, had 38 s of its
max-flow to fetch and needed 65 s. The post slowed only from 35 to 50 s. The first release passes that check on that seed.

The count of a long update is mended as proposed above. Two records pin it: 4 s spent on 40 packets passes, and 4 s spent on two fails.

## Tests changed with the new scheduler, link and ledger

Each old form was tried on the new code.

| Test | Verdict |
| --- | --- |
| The governor's news, half a second late in place of one | Passes in the old form, which is back |
| Lag passes only towards the post; history on one lossy link with under 21 repeats | Deleted, and now back |
| Only the post, not every node, had to be rid of stranded packets; packets of 8 bytes | Pass in the old form, which is back |
| Links of 5,000 frames a second | Deleted. Three of four channels are back. With 20 ms of jitter and 10% loss the link was 76% busy, and dropped 79% of its frames. |
| The post's rise after a tablet leaves, 5 times in place of 3.2 | The old form failed. The restraint was tightened and 3.2 is back, but it is now held only to a pace of 1,600 after 45 s, from 3,200 after 40. |
| History behind a reader from `latest`, 1,000 in place of 3,000; no drops at a shaper | Pass in the old form, which is back. The lower floor stays for the new site that needed it. |
| The slowest 10 s after a return, 0.05 in place of 0.45 | Fair. The post now slows late on purpose, and the first 10 s and the whole minute are held higher than before. |
| Clock drift for 40 minutes in place of 150 | Fair. Every counter still wraps, and the old length passes. |

## What was still missing

I went through each reported loss and starved reader, and looked for the case that holds it.

| Gap | Added | On the second release |
| --- | --- | --- |
| No story made a tablet jump, so no sync was ever watched at a witness with a gap | The story `jumps`, and readers from `latest` in the record | Not run |
| The last copy was squeezed by a quota, and never by another file | `crowded-last-copy` | Loses 32,768 updates |
| Shed history had one reader at a time | `many-places-in-shed-history` | Says `trimmed` |
| No cursor met a node that had forgotten its term | Four cases in `cursors.go` | One was run, and passes |
| No test opened a branch that an earlier release had stored | Three cases in `upgrades.go`, run from both earlier releases | |
| The drawn cases never shed | `upheaval-on-small-disks` | Not run |

The first form of `crowded-last-copy` passed on the second release too, because that looked at its disk only when the log grew or the node started. The case now
restarts the node. Running a new case on the code that had the fault is the only way that I know to see that it proves something.

Two things in the reports still have no case on real processes. Counting free space in fragments needs an odd file system, and has a test of its own. A false head or stamp
needs a forger, which the simulator has.

| What the audit found | Cure |
| --- | --- |
| `notice-then-an-old-disk`: a tablet told its reader of a branch, was rolled back, and handed the branch out again | The reader's cursor names the new term |
| `branch-that-just-fits`: for a while the new post stored a whole branch before it published any. With room for 1.5 times the stream, its disk filled, and it refused everything for good | It keeps a window of the branch in memory |
| `jumps`, seed 5103, and `long-branch`, seed 5110: shares of 0.83 and 0.84. After slowing for a tablet, the post took 13 s and more to get back to the cut | A change to the governor |
| `gap-that-a-neighbour-shed`, beside other cases on three cores: the reader got 28 a second on seed 5111, and 169 on seed 5114, from a link of 300. Alone it passed | A search that had not finished could move the fast lane to a full link. Blocks still come in lumps, up to about 2 s late |
| Status gave the free space of the node's folder, where `log/` was on another disk | It measures the log's |

I found the second by reading the change, and wrote the case to prove it. The stories could not have: their disks have no size.

### Changes to the audit itself

| Change | Why it is as strict |
| --- | --- |
| A recovered update is dated by the post's sync of its new number, and not of its tags | The two were the same moment until the post stored branches. The tags then made the post seem 45 s ahead of its readers, with every delay under 1.4 s |
| `key-in-a-hole-of-a-new-post` no longer wants a new key taken while the hole lasts | It excused a duplicate for that. It now allows none, also after a restart, and wants publishing without a key to go on |
| A reader from `latest` is judged from its first update | My first form started it at `Tidecast-Resume`, which is only a safe place to come back to. It may pass over nothing that is offered 10 s after it asked |
| An emptied post is barred for longer than its refill takes | Stricter. A post that skips its poll had passed `quick` on seed 5124, since it spent the whole wait fetching. It now fails on that seed and on 5125. On 5126 it waits for packets that it has heard of, and accepts nothing |
| Stories take turns, two for every three cores | Each needs 1.1 cores. Eight at once on six cores kept the audit waiting for 20 to 47% of the time, and five of them broke `rate` or `delay` |

### The checks that had been loosened

| Check | Verdict |
| --- | --- |
| Small segments; quotas with rot, frozen readers and a damaged post; the deadline of `eventual`; a returning history; "recovered" with no branch; a promotion that changes nothing; judging after a full disk | Undone, as [that entry](a-stricter-checker.md#the-allowances) says |
| `stranded_branches` when the longest copy returns | Back, for the holder and for the post |
| The link of 5,000 frames a second with 20 ms of jitter | It was still missing, and still failed: 71% of frames were dropped. [It is cured](a-queue-that-jitter-hides.md), and back with its first limits |
| The post's slowest 10 s after a return | Not undone: 0.45 is now 0.09. The first 10 s and the whole minute are held higher than before, which is what slowing late means. A second row had gone from 0.5 to 0.35 for no reason, and is back |
| The campaign's excuse for shed history | Too wide: any fault of any disk, at any time, excused a deleted last copy. The fault must now have taken that very block |
| A feed's last photos in a window | The new rule spares 2 s of large updates, where the old spared 5 s of any. It no longer sets them against those at the window's start, but windows slide by a second |
| A trial that was excused from `rate`, `delay` and `admission` | Cured, and judged like the rest. Seed 9012264 now has that excuse. It failed before too, and is a known miss |
| An order is withdrawn once its packets have come another way | It lost the row in which the asker itself gets them, and that row failed. Cured, and back |

The other two planted bugs still fail `quick` at the first run, by `durable/synced`.

### The last runs

Each had eight cores to itself, and was the only run of its seed. The protocol is the same in both commits. The upgrades started from the second release, and on seed 5202
from the first as well. The audit was kept waiting for 1% of the judged time at most.

| Story | c426dbb, seed 5201: share | p99 | 49401c9, seed 5202: share | p99 |
| --- | --- | --- | --- | --- |
| `crashes` | 0.950 | 1.65 s | 0.959 | 1.41 s |
| `tablet-disks` | 0.998 | 0.99 s | 0.999 | 0.41 s |
| `post-disks` | 1.005 | 0.30 s | 0.999 | 0.37 s |
| `promotion` | 1.000 | 0.26 s | 1.004 | 0.24 s |
| `long-branch` | 0.950 | 2.16 s | 0.951 | 1.34 s |
| `absence` | 0.964 | 0.99 s | 0.940 | 1.80 s |
| `light-absence` | 0.995 | 1.06 s | 1.339 | 0.86 s |
| `links` | 0.916 | 2.46 s | 0.880 | 2.74 s |
| `jumps` | 0.975 | 2.15 s | 0.963 | 1.36 s |

Every check of every story passed, and so did all 98 cases, with none skipped. `quick` ran on seed 5202, and passed. A share over 1 is a publisher's queue that was still draining.

On 3179725, the only run of seed 5301 passed every check of the nine stories, and all 98 cases with none skipped; the upgrades started from the second release (70c0f8e). The lowest share was 0.898,
in `links`, and the longest p99 was 3.53 s, in `absence`. The audit missed a fault that I found by reading that commit, and reproduced with the `rescue` package's fixture: settling the end of a known
update also settles an unpublished one that takes turns with it, so a holder that has shed history deletes its part of that update.
It is [cured](settling-by-rounds.md#the-end-of-an-update-left-alone), with a test.

On 438b23f, the only run of seed 5302 passed all 98 cases and eight of the nine stories. `long-branch` broke `delay` and `admission`: the stranded side was still 10 s behind, 70 to 85 s after the heal. Nothing was lost, and the cause is not known.

## After files, the map and takeover without the panel

A tester (a model) who wrote none of it tried bd521cdb, with scripts that are kept outside the repository.

| what was tried | outcome |
| --- | --- |
| The cases of 277 earlier bugs, once | 267 pass. Eight scripts stop with an error, as they do on cc24e33, so they judge nothing. One wants an order of promotions that was given up. |
| The tenth, [lengths on the air](bugs/lengths-on-the-air-give-away-a-code.md) | It failed 3 runs of 5. I first blamed compression, wrongly. In the three runs that printed each pair, the median saving was −0.5, 0 and 0.5 bytes, where the bug gave 17. A few pairs that differ by 170 to 850 bytes move the mean, by which the case judges. |
| Seven real nodes under load, on three seeds: 130 faults, 90,523 updates | Two pass. The third fails only the check that allows no warning. The three that it printed, of 37, say that a node cannot take over, and come from nodes that had been cut off from the post. The check is older than that warning, and was left as it is. |
| The Android app's enrolment, through its Go half | A key is taken with CRLF, a byte order mark, as UTF-16 or on one line. Cut, empty and wrong keys, and 136 with a flipped bit, are refused. A whole key mends a damaged one. |
| 46 spellings of the table, with the mock `adb` | 29 give the expected result, and none is misread. The other 17 change a name or spoil the table, and are refused. The eight whose messages I read name the cause. |
| The ballast, on a real file system that another program keeps full | 128 urgent reports were saved, through a kill, and all were published. The next was refused with the cause. Accepted reports keep their files, so their room had not come back 21 s later. The ballast was whole 11 s after room was made. |

Five changes had had no second reader.

| change | as strict? |
| --- | --- |
| [What is raced](what-is-raced.md) | Yes for the protocol, which starts no goroutine. **No for the MQTT bridge**, which starts several, and whose long tests are no longer raced. That is not mended. |
| A report that flipped bits destroy (d0f5aacc) | Yes. It is judged from the disk's bytes, both copies must be hit, and the node must still say that it is lost. |
| `replay_test.go` for `speaker_test.go` | **No.** Of five faults that I planted, its tests missed replays that leave news no air, and none pinned the backlog. A new test pins both, and fails with that fault. |
| A cell's air in `eventual` (0034aabc) | Its deadline is later, and rightly: no system can send a node more than its cell's air and its other links carry. Its test pins the deadline to a second. |
| Values above the horizon (f935530b) | Stricter. A skip became a failure, on eight seeds where there was one. |
