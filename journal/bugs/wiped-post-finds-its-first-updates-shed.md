# After the post's disk was emptied, small tablets had none of the first updates

- State: fixed
- Kind: loss
- Case: none
- Found by: the campaign's seed 100005072, one of 4,500 new ones
- Test: `TestTrialsThatOnceBrokeAPromise` in `internal/lab/campaign`, and `TestAShedFromMemoryCountsOnlyForWhatWasDeliveredAndIsOnAnotherDisk` in `internal/lab/sim`

**How it showed.** Four tablets have quotas of two segments, and the post is wiped. The first two segments, with updates 1 to 258, are then on no disk. The checker held that node 4 should still have 1 to 129.

**Where each copy went.** I logged each trim, and read every disk at each deletion. Node 0 is the post.

| at | node | drops segment | other disks that have it |
| --- | --- | --- | --- |
| 2.96 s | 4 | 0, from memory | 0, 1, 3 |
| 3.20 s | 3 | 0 | 0, 1, 2 |
| 3.30 s | 3 | 1 | 0, 1, 2, 4 |
| 3.59 s | 2 | 0 | 0, 1 |
| 4.00 s | 4 | 1 | 0, 1, 2 |
| 4.21 s | 1 | 0 | 0 |
| 4.55 s | 2 | 1 | 0, 1 |
| 5.17 s | 1 | 1 | 0 |
| 10.68 s | 0 | both, with its disk | none |

No node deleted a last copy. Two segments are the newest ones, which every tablet keeps, so there was no room for a second copy of anything older. Node 1 held five segments when it gave up the first.
Every node had warned of scarce history by 3.75 s. So the updates are gone by the count of bytes in [K8](K8.md), and nodes behave as before.

**Cause of the false finding.** Node 4 linked late. It got 384 packets at once, delivered them, and had leave to shed the first segment before its first write. The simulator learnt of sheds by reading the file that was
deleted, and there was none. The checker takes a node to have written what it delivered.

**Fix.** At each deletion the simulator also records what the node had not written. It counts only updates that this node's reader has had, in that term, and that another disk has synced at that moment.
The checker is unchanged, and the record has no more than it would if the write had come just before the deletion. A node that drops a last copy from memory still answers for it. A second reader upholds this, and the verdict of K8.

| not taken | why |
| --- | --- |
| Write a segment before shedding it | It wears the card and needs room past the quota, only to be seen by the simulator. |
| Let the checker count only what it saw synced | A node that never wrote what it delivered would pass. |
| Believe the node's own floor of trimmed packets | The node under test would write its own excuse. |
