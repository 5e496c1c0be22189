# The fault campaign, and what it found in the harness

## The problem

Hand-written fault tests cover the cases that their author thought of. The post's recovery has too many: any of three kinds of
disk, in any order with partitions, promotions and other nodes' losses.

## The choice

A seed draws a small mesh and up to seven overlapping faults, a third of them aimed at the post. Small meshes, because with three
to eight nodes nearly every fault hits a holder of the last update. A trial is an ordinary scenario plus a few faults that the
format cannot say, so it is judged by the same checker as any run.

Judging `rate` and `delay` needs 80 s of calm, several times the faults before it. I nearly left those two out, and kept them for one
trial in six. That was lucky: they gave nearly every failure.

## Evidence from the disks

`durable` needs to know which disks had synced an update, without asking the nodes.

| way | result |
| --- | --- |
| Search each synced write for a payload's 8-byte tag | Not built. It cannot see updates under 8 bytes, or that a file's name was never synced. |
| Look at the disks when the acknowledgement comes | Not built. Other nodes can be read only between windows, up to 4.5 ms late, which would hide a sync of 5 ms that was a little late. |
| After each sync, read every unacknowledged packet from the disk's synced view | Right, but 40% of the campaign's time: 120 seeds took 64.6 s of CPU. |
| Follow each log with a cursor, and start again if the last packet seen has changed | 5% of the time; 36.9 s. Kept. |

The cursor was harder than it looked, and the campaign found three bugs in it, each once in some thousands of seeds. It stopped for
good when `corrupt` hit the last packet seen. It passed a hole left by a failed sync, and never came back. And it forgot the synced
start of a split update that was damaged before its end was synced. Each failed a good run for want of evidence, which is the safe
way to be wrong. An update counts as synced once all its bytes have been, whatever damage follows.

## The first 1,500 seeds

51 failed, and half were the harness's fault.

- **The publisher starved the post.** I had it fit a window to the wait that the post reported, to spare refusals. On narrow cuts
  acknowledgements come a block at a time, the window ran dry, and the checker blamed the mesh: 67% of a cut of 81 packets/s in one
  trial. The sign was a post that said it was not holding back under a flat-out load. The publisher now has no window worth the
  name, and offers until it is refused.
- **A promotion given to a spare that was down was lost**, while the checker rightly expected a post. The simulated operator now
  repeats it.
- **A node that would not start while its syncs failed** ended the run. Refusing is right there, so it is tried again.

That left 25, none against `durable`, `prefix` or `eventual`. Most had a tablet behind one 40 packets/s link, whose catch-up hid its
lag from the post, so that the pace leapt each time it became current. Four had updates just over 1,024 bytes, each of which
took two packets.

## The next 8,500

139 failed, 134 of them only on rate, delay or backlog. A rework of catch-up and packets shared between updates cleared all but
eight. One of those was the campaign's best find. A frozen reader at the post woke, read damaged history, and so made the post
repair its own log while it went on numbering. The scheduler had cached 40 packets of a block in between, and served those 40 for
ever: the stream stopped for good. It takes damage, a reader in old history and a live load together, and no written test had that.

A full run of 10,000 seeds after that passed 9,997. Two were the split update above, and pass with its fix. The third is a catch-up
over one 40 packets/s link: its 7% share is about 50 packets in 20 s, which whole blocks of 64 can hide.

## Planted bugs

Each is a one-line edit given to the compiler as an overlay, so the product has no switches for them. Of 100 seeds:

| bug | seeds that caught it |
| --- | --- |
| A receipt, and so an acknowledgement, before the sync | 100 |
| One receipt counted twice | 71 |
| A post that skips its poll | 6 |

The last is rare because skipping the poll does harm only when the post's disk lacks something that a tablet holds.
At that rate 60 seeds would miss it once in 40 runs, so it gets six times as many: 22 of 360 caught it.

## A second look at the allowances

Three of the changes above let a run pass that had failed, so each was checked again for what it might excuse.

- **Evidence** still needs the published bytes, read from a disk's synced view. Its fixes change only where it looks.
- **A refusal to start** is excused only by the injected error, while it is injected.
- **The repeated promotion** excused too much. It was also repeated after a pause, and after any later crash, so a node that
  forgot a promotion would have passed. A life now hears it once, and nobody repeats it after the command has said that it
  stands. The product passed both, and 500 seeds.

## Forty thousand more

Two lots of 20,000, with rival posts, bad disks, sticks and quotas in the draw. The first lot failed 17, and four of those were about more than time. Three causes lay behind them, and all were the product's.
I had expected missed evidence, as in the two before them.

| seed | cause | cure |
| --- | --- | --- |
| 2013019, 2013021 | A term's start was taken for accepted, though a post may open on packets that it alone holds. After a bad bit there, witnesses stepped over the hole and vouched for it. | Only the mark says what was accepted. |
| 2015598 | A reader was told of a branch before the node had saved the new term, and a restart then served the branch again. | The notice waits for the save. |
| 2005520 | Equal ranks of different parts of a block, with the post dead. | See learnt-quotas.md. |

With those cured, the first lot fails 13, all on time alone. The second lot, from 3000000, fails 17. Thirteen are on time alone. These four are not yet explained, and failed before the cures too:

| seed | fault | what it draws |
| --- | --- | --- |
| 3004755 | An update is delivered twice | One key on both sides of a promotion, failing disks and rot |
| 3000762, 3011046, 3019248 | A node still lacks accepted updates at the deadline | Promotions, with a wiped or damaged disk |

Safety faults still turn up at about one seed in 5,000, so a few hundred clean seeds say little about the ledger.
