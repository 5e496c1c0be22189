# Updates that a third holder had shed were lost with two disks
- State: open
- Kind: loss
- Case: K8
- Found by: the campaign
- Test: `TestTrialsThatOnceBrokeAPromise` in `internal/lab/campaign`

**How it showed.** Trial 216759 ends without updates 116 to 404 of term 1.

**What the disks say.** I read every disk four times a second. Only nodes 0, 2 and 5 ever had those updates, since the site was split. Node 2 has room for 384 packets, and the stream reached 922. It had shed them by 6.75 s, when 0 held them all and 5 most. The disk of 0 is emptied at 14.1 s, and that of 5 at 18.2 s. After that no log or branch has any of them. No node deleted a last copy.

**Why nothing can keep them.** Node 2 could have kept them only by storing nothing newer. The side had just those three nodes, so the post would have stopped accepting for good once its smallest tablet was full. The status warns that there are too few copies, and the remedy is a larger quota.

**Why it is open.** A second reader did not find it shown that no fix is possible. A third holder could refuse to shed, at a cost in availability.
