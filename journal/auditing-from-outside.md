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
