# The checker blames tablets for updates that no disk in reach has
- State: open
- Kind: promise
- Case: seeds 41001000 and 43003473
- Found by: the campaign
- Test: `test/open/links/checker-counts-on-a-removed-file.py`

**How it shows.** Three tablets are split off before the first update. The post accepts 289, loses the file with the first 256, and crashes. When it is back, it reaches only those three: one other holder is down and two are cut off.
The three tell their readers of a hole, and wait. The checker says that `eventual` is broken.

**A wrong guess.** The trial has five promotions and a theft, so I first took it for a [stranded branch](stranded-order-reaches-nobody-without-a-post.md). The readers' notice named the hole, which ends just where the file did.

**Cause.** The product is right. The trial passes if the file is left alone, and also if the other holders stay in reach. The checker's records say that a disk lost a file, but not which updates were in it, so it goes on counting
on that disk. The campaign looks at the disks, but only after a node has warned of too few copies, and none had.

Seed 43003473 is of the same kind. Packets are damaged on every disk, and the stick that has them is imported while that node can open no file, so the import fails. It passes if the disk recovers a moment sooner.

**Why it is open.** The easy mend is to look at the disks without a warning. That widens [the campaign's excuse](K37.md), which also waives `rate` and `delay`, so it was not made. The right one is to record which updates each fault
took from which disk. A false blame hides no fault, and these were two seeds of thousands.
