# The checker blames tablets for updates that no disk in reach has
- State: fixed
- Kind: promise
- Case: seeds 41001000 and 43003473
- Found by: the campaign
- Test: `TestAReaderMayWaitOnlyAtAHoleThatFaultsMadeOnEveryDiskInReach` in `internal/lab/check`, and `TestTrialsThatOnceBrokeAPromise` with both seeds

**How it shows.** Three tablets are split off before the first update. The post accepts 289, loses the file with the first 256, and crashes. When it is back, it reaches only those three: one other holder is down and two are cut off.
The three tell their readers of a hole, and wait. The checker says that `eventual` is broken.

**A wrong guess.** The trial has five promotions and a theft, so I first took it for a [stranded branch](stranded-order-reaches-nobody-without-a-post.md). The readers' notice named the hole, which ends just where the file did.

**Cause.** The product is right. The trial passes if the file is left alone, and also if the other holders stay in reach. The checker's records say that a disk lost a file, but not which updates were in it, so it goes on counting
on that disk. The campaign looks at the disks, but only after a node has warned of too few copies, and none had.

Seed 43003473 is of the same kind. Packets are damaged on every disk, and the stick that has them is imported while that node can open no file, so the import fails. It passes if the disk recovers a moment sooner.

**Fix.** The simulator [records which updates each fault took from which disk](../reading-the-disks.md). The easy mend was to widen [the campaign's excuse](K37.md), which would also have waived `rate` and `delay`.
