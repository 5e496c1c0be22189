# A reader that began with no number misses a notice if its tablet is killed and changes sides
- State: fixed
- Kind: wrong
- Case: none
- Found by: review
- Test: `TestABareNumberGetsANoticeFromAKilledTabletThatHasChangedSides` in `internal/node`, and `TestATabletThatDiesInAFlowingBranchAndChangesSidesGivesNotice` in `internal/protocol/ledger`

**How it shows.** A program connects with `from=`, `latest` or a whole cursor, reads a branch up to 30, and keeps only that number. Within 2 s its tablet is killed, and it starts again on the winning side. `after=30` gets no notice until the split heals.

**Cause.** A node [saved a number before it delivered it](killed-tablet-that-changes-sides-forgets-its-numbers.md) only for a reader that came with a bare `after=N`. Nothing shows that any other will keep just the number.

**Fix.** No reader gets an update, a place or a state's cursor until the disk has a number as high. Once the stream has flowed for 2 s, the node saves a number 4 s ahead, and renews it at half of that.
It takes the lead back within 2 s of a lull, and at a clean stop or a change of term. A lone update or a burst gets none. After a crash the lead counts as delivered, unless a sure opening or the old post's own word shows that it was never marked.
So a post now says where its marks ended whenever it resigns a term that has updates.

The time from publishing to reading on real nodes, at a tablet off the panel whose syncs take 50 ms. These are medians of one or two runs each, on a busy machine.

| design | a flow | saves of the state in 10 s of it | a lone update | |
| --- | --- | --- | --- | --- |
| Before | 30 ms | 9 | 10 to 19 ms | Wrong |
| Every reader waits for every save | 70 ms | 102 | 64 ms | Exact, but it keeps the card busy half the time |
| **A lead while the stream flows** | 30 ms | 9 | 66 ms | Kept |

On the panel a lone update takes 105 ms in place of 9, since the save queues behind the receipt's.

| not built | why |
| --- | --- |
| Save once for each term, and after a crash doubt every number past a forced fork | Nobody waits. But if the old post is dead the doubt never ends, and a program that polls by number is sent back at every poll. |
| A fixed lead, on a quiet site too | The same, until the stream has passed the lead, which there takes days. |

**Cost.** A lone update waits for one sync. A tablet that crashes in a flow, within 4 s of a forced fork, gives needless notices for up to 4 s of numbers until the old post is heard. The simulator's readers do not wait for this save.

**A second fault.** The real nodes' test also lost the branch's opening from the tablet's facts. The saved number then named an unknown term, and was overwritten. It is now kept, and sends the reader back to the start, as a whole cursor of that term would.

**The limit.** A card that has failed, or has not finished a save in 1 s, does not hold delivery up. Suppose that the tablet then restarts on the other side. In a second run it was off meanwhile, and its reader has the winner's 30.
The card has taken no write in either run, so the disk, the messages and the request are the same. One answer must serve both, as for [a reader that changes sides](bare-number-does-not-say-what-was-read.md). A notice in both is a notice for every number past every forced fork, for good.
The only other way is to deliver nothing from a failed card, and the promises rule that out. No wait tells a slow card from one that has hung, so any limit leaves the same two runs.
A second reader upholds this. Neighbours could keep the number in place of the card, but they are on the side that the tablet has left.
