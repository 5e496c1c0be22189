# Crews who lose the post hear each other

## The problem

A boat with no way to the post held its neighbour's SOS on disk, and showed nothing. The nearest boat is the one that can help.
The aim is that an SOS and its end reach a district of 200 within 5 s, and notes and positions within 30 s, with bounded memory and air time, and no member able to crowd out another.

## The design

Each node has a *board* of short tries, in memory. Their authors have signed them, so a relay can only withhold or repeat one.

| Rule | Why |
| --- | --- |
| A new report is sent whole to each neighbour that is not known to have it. All are offered by hash at a new link, and every 20 s. | An offer and a fetch take three trips a hop. Offers cost 9 bytes a report, and mend whatever was missed. |
| Every neighbour that offers one is asked for it. | If only the first were, one that never sends would hold it up. |
| With a post in reach, an urgent one spreads after 2 s, and a routine one waits 30 s at each hop. | An SOS goes round a thief, and reaches the post that way. A slow post does not set all positions flooding. |
| A post that no witnesses confirm, or whose disk fails, counts as none. | It cannot accept. |
| Only the newest on a subject is held, but a routine one never replaces an urgent one. | An SOS's end replaces it. A position on its subject must not, since that spreads slowly. |
| Authors take turns on a link, each within 4 KiB a second. A routine one costs more the further it has come. | A thief's flood takes its own ration. Near crews' positions come more often. |
| Urgent reports may fill a link. Routine ones take half, and at most 50 frames a second. With a post each takes half as much. | That bounds air time on any site. |
| A board holds 1,024 urgent and 2,048 routine reports. It drops the oldest of the author with the most reports times hops. | Hops stop at 255, so a member that fills the board always outweighs another's only report. |
| Neighbours pass on the set of members that hold an urgent one, up to 255. | The caller sees how many crews have it. |
| A report leaves when the stream shows it or a later one on its subject. A node that cannot see that far back asks the post first. | So a replayed old SOS goes one hop. The question carries the report, which also delivers one whose author has sunk. |

A revoked post's log has the signature of each urgent report, so any tablet that followed a thief sends those again (`ledger/withheld_reports.go`). It does so only for packets that become withheld while it runs, or each start would raise old calls.

## Figures

The post dies at the instant of the SOS. All 200 send positions, links lose 1%, and one tablet starts 5 s later (`TestAnSOSReachesADistrictOf200`).

| Layout | Slowest SOS or end | Slowest position | With positions sent at once, and not every 0.1 s |
| --- | --- | --- | --- |
| `spread` | 2.2 s | 14.1 s | 12.2 s |
| `levee` | 2.8 s | 14.9 s | 11.8 s |

The caller was told of all 200 crews. [Larger sites](#later-figures) were run too. One in which all 6,000 send positions was stopped 6 s after they began to spread, since it took 29 GB and three minutes of processor time for each second.
Until then each link carried 63 frames a second each way, with acknowledgements, and that had stopped rising.

Two seconds of an SOS's time are the wait for a post that is not yet known to be dead. Five of a position's are the wait that keeps churn and takeovers from setting it off. Without that wait, on a busier site, the slowest took 5.3 s.
With a post and no fault nothing is sent. Under churn on 48 nodes, no node showed more than three at once.

## The promise

`heard` in the checker goes by what readers were told, what crews sent, what disks synced and which links were held.

- A node shows only what was sent, and no report after a later one on its subject. It calls one published only if three disks have it or a later one, and counts no more crews than have shown it.
- A report leaves within 5 s of the node's stream showing it, even if it is heard only afterwards. If the node may no longer hold that update, it has 50 s with a post.
- Once links have joined a node to an author, or to a tablet that shows its report, for 5 s or 30 s, it shows that report unless the post has accepted it.

The last is judged in districts of up to 256, on links of 30 frames a second or more, and not at a node whose frames a fault is spoiling. It is not judged if the author has over 64 KiB waiting, or if the district needs more than 14 KiB a second.
Each other author counts there for no more than the caller's own load, so one member's flood excuses nothing.
It caught each of three faults that were planted in the board: no offer at a new link, a replaced report called published, and crews counted twice.

A second reader (a model) accepted the check, and named two excuses that have since gone: an author's revocation, and an author that comes and goes.

Seeds from 2⁵⁸ draw trials in which the post is dead, frozen or cut off for up to 70 s among the usual faults. One ordinary seed in 17 runs its own.

## Wrong guesses

- **That the state would show a later report.** A tablet has the state only while somebody reads it. The board now reads subjects from the stream.
- **That one place in the stream would do.** A tablet that catches up gets the newest packets first, and one with a dead disk holds few. With two places, a hole still hid what lay between. The board now keeps the set of packets that it has yet to read.
- **That a report counts as waiting from when it came.** Positions that replace each other then never spread. One inherits the wait, until the stream shows any new one on its subject.
- **That the highest stamp is the newest.** A forgotten retry under a bare key hid a later SOS, which its neighbours would then have called published. A try that may be such a retry now replaces nothing, and readers get both.
- **That urgent reports may fill a link even with a post.** Three callers' backlog had taken 6 s over half a link of 40. But one member's flood then held another's note up for 1.1 s, against 0.6 s, so they take half again.
- **That a keeper need not search the stream, since it asks the post.** It waits 30 s for the author first, and showed a published retry all that time (seed 72057594037930134). A looser check had hidden that. Every report is now searched for when it is first shown.
- **That only a caller's own key can make a retry look new.** A draft on a restored disk is stamped again too, and one replaced a later SOS (seed 72057594037930968). It is now signed as bare.
- **That no packet before its author's last mark can hold a report.** That mark may be of a branch, whose packets count otherwise. The tighter check found it in a kept trial (`reports-order-9045`).
- **That urgent and routine reports on a subject need not meet.** A tester (a model) saw a beacon's last repeat shown after its cancellation, and a second try of an SOS called its replacement. Each now has a test that failed.
- **That packets measure a search.** Each retry that was shown had every update of its author unpacked again, photos too. On real nodes with a fifth of a core that took 89% of the loop, so more reports went unanswered and were shown, and a healed site stalled for 145 s.
  The simulator charges nothing for computing, so only a tester (a model) saw it. Each update is now unpacked once, and at most four packets' worth in a step.
- **That bytes measure air time.** A position sent at once has a frame to itself, and each author's certificate went free. At 800 tablets the first second took 150 frames on each link, each way. Routine reports now go every 0.1 s and pay for certificates, and the worst second takes 35.

## Rejected, by reasoning

| Idea | Why not |
| --- | --- |
| Count crews along the tree by which the report came | Churn breaks the tree, and a new parent counts twice. |
| A signed receipt from each crew | It needs a way back to the caller. Without it, a thief can overstate the count. |
| Let a neighbour say that a report is published | A thief could then hide an SOS. |
| Flood the post's signed answer | Nodes that saw the report in the stream have no answer to pass on, so one behind them must ask anyway. |

## On the screens

A heard report becomes the same [words](one-picture.md) as its update, with another footing. The update takes their place by name, so nothing rings twice.

| Choice | Why |
| --- | --- |
| The label goes when the screen has the update, and not when the node says `published`. | That also means "a later one is", and a branch can undo it. "Not known" is never false for long, and needs no second fate. |
| A heard word stays when the node forgets it or restarts. | It is still that crew's last word here. The node's memory is bounded, and the picture has a file. |
| Only the node's word `revoked` withdraws one. | The status names revoked members, but a new tablet may have been given the same name. So a screen that was off keeps a thief's call, with its label. |
| A heard all-clear that is `unjudged` ends nothing. | It may be an old retry with a new stamp. |
| A heard value is over once the stream has had a higher stamp on its subject. | Otherwise it came back when the state dropped the later one. |
| ATAK has the label in the alarm's name, and a sentence that stays true in chat. | A client cannot change a message. A second one would ring again. |

No real ATAK was run. That an alarm which comes again under its uid does not sound again is taken from how its beacons repeat.

## What is left

- `tidecast cluster` has no reader of heard reports, so `heard` is judged only in the simulator.
- With no post and no state, a node cannot tell an old SOS that a thief replays from a new one, if it was published over 8,192 packets ago. It shows it as waiting, with the time at which it was sent. A screen that has read its end does not show it.

## Later figures

These stood on the performance page until it was measured afresh.

These are simulated runs with 1% loss, in which the post dies about when the first SOS is sent. Each time is the slowest, from a crew to [the last tablet that hears it](../docs/operating/reports.md).

| Tablets | Who sends positions | SOS, or its end | Position | Frames a second on a link, each way, in the busiest second |
| --- | --- | --- | --- | --- |
| 200, `spread` and `levee` | All, every 15 s | 2.2 and 2.8 s | 14 and 15 s | |
| 800, `spread` | All, every 20 s | 2.3 s | 14 s | 35 |
| 6,000, `spread` | 200, once | 2.7 s | 21 s | 27 |

The first row is by `go test ./internal/lab/sim -run AnSOSReachesADistrict -v`. The others are `scenarios/reports-*.yaml` on seed 1, with those reports, 5 packets a second and no churn. Two seconds of an SOS's time pass before the post is known to be lost.
A tablet that hears 6,000 others holds 9 MB for them, by `go test ./internal/protocol/uplink/heard -run MemoryStops -v`.
