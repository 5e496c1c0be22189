# What neighbours keep

An acknowledgement or a routine report had one copy until a post heard it. A new post called crews missing of whom it knew nothing.
The options were weighed by arithmetic, and only the chosen ones were built.

## Acknowledgements

| Option | Why not |
| --- | --- |
| Neighbours save the receipt | Its proof holds only for one post and one term. |
| The post saves each tablet's signature | 64 bytes for each member and order, or 384 KB an order at 6,000 tablets, all through the post's links. It does nothing for one that no post has heard. |
| **Two neighbours keep the member's signed word** | Chosen. It crosses one link, and goes further only if no honest post is known to have saved it. So it also covers a thief's term. |

## When a new post's list is complete

A longer wait than 30 s only moves the limit, since every keeper of the sheets may be off. So a list of an earlier post's order says `gathering` until each tablet has acknowledged it or answered this post.

## Routine reports

| Option | Why not |
| --- | --- |
| Every neighbour gets every report, as with urgent ones | A photo would cross four links before it had left. |
| The keeper hands it back to its sender | A tablet that has sunk never returns. |
| The keeper has positions too | It could publish one that its sender has since called replaced. |
| The keeper has the reports behind a position | They would pass that position if its sender lives. |
| One neighbour keeps those that can no longer be replaced, up to the first that can, while there is no way to the post | Built, and undone. [The patch](lost/neighbours-keep-routine-reports.patch) has it. |

**Two wrong guesses.** At first the post turned a keeper away while it held any piece from the sender itself. But a dead sender's pieces wait at relays, and the keeper's questions kept them from being abandoned: 10 of 41 reports came.
It now waits 20 s from the sender's last piece. And with four pieces on their way, a photo of 200 KB took 13 s to reach the keeper, so there are now 32.

**Why it was undone.** A tester (a model) broke it in four ways within an hour. A kept report can arrive after its sender, on a new disk, has had a later one published. The post then has three choices:

| Choice | What goes wrong |
| --- | --- |
| Publish it unmarked | A sender's routine reports lose their order, and an old marker replaces a new one. |
| Mark it as recovered | This was built. No branch allows the mark, so the checker needed an excuse. After a restart the post cannot tell whether the report was passed, so it [marked a crew's newest](bugs/newest-report-is-marked-as-the-oldest.md). The screens [read the mark the other way](bugs/kept-old-marker-replaces-a-newer-one.md). |
| Take it only in its own term and run, like any routine piece | Not built. It is safe, and would save a sunk boat's reports. But any restart of the post would void every copy, with no sender left to tell. |

Kept reports also waited for good [behind one that nobody had](bugs/neighbours-reports-wait-for-good-behind-a-lost-one.md), and [after a split](bugs/kept-reports-never-come-after-a-split.md).
The wrong guess was that "recovered" could stand for "perhaps older". A sound design gives every report a rank that readers compare, as those with a subject have.

### The second design: the log says whose turn it is

That last claim was wrong too. The post need not order a kept report among others, if it takes one only when it is next. The log shows that, with no clock, run or term.

| Choice | Outcome |
| --- | --- |
| **The copy names the report before it, even an accepted one. The log must have that, and no later routine report of the sender.** | Chosen. It outlasts a restart of anyone, and a split. No mark is needed, and the checker has no new excuse. Without the second half, 2 tests fail. |
| **Each neighbour gets the whole lane, one report after another** | Chosen. No keeper depends on another. A photo crosses each link, but those are idle in a part that is cut off. |
| A copy goes on without its predecessor after 30 s, as an SOS does | Not built. A split alone would then break a living tablet's order. |
| A copy that has been passed is published as recovered | Not built. The report that seems to have passed it may be from an earlier disk, and only clocks could say. |
| **A report with a subject is kept once it has stood for 30 s, doubling with each on its subject** | Chosen. It then counts as having left, so no fate is taken back. A boat that keeps moving leaves none. |
| Positions are kept too, and stay `queued` until a later one is accepted | Not built. Every position of a boat that is cut off would stay on its disk and on each neighbour's. |

In the simulator, a keeper brings a sunk boat's notes and a photo of 300 KB in order, after it and the post have both restarted. [Some reports still have one copy](bugs/routine-report-has-one-copy.md).

## Whether the report before an SOS has had its turn

The post remembered that by the sender's run, which a restart of either changes.

| Option | Why not |
| --- | --- |
| The keeper takes each piece again as the new run signs it | It does not help if the post has restarted, or the keeper sees the first report published. |
| It is enough that the log has it | A retry is there from an earlier try, and vouches for nothing. |
| **The piece has 23 bits of the time at which that report was queued, and the log must agree** | Chosen. They take bits that were always zero, so saved pieces still open. |

## An SOS behind short urgent reports

Nothing tells a beacon from a call for help, so neither may pass. The ration can rise, though. A rise at once lets a brief flood through: with a wait of 5 s, a flood of 400 had 158 published in 7 s, where its test allows 100.
After 10 s at the limit, short reports now cost a sixteenth while no other update waits. Behind 600 reports of 700 bytes an SOS takes under 15 s, where it took two minutes.
