# A running post stopped for good if the last packets that it had accepted were out of reach
- State: fixed
- Kind: hang
- Case: trial 8100942
- Found by: the campaign
- Test: `TestARunningPostGoesOnThoughItsLastAcceptedPacketsAreOutOfReach` in `internal/protocol/ledger`, and `TestARepeatOfAReportDoesNotMakeItsFirstNumberPresent` in `internal/lab/check`

**How it showed.** The post's file was cut just as a revocation took away the tablets that alone had its last eight accepted packets. Two other tablets stayed in reach, and 14 reports of one of them were never published. They stayed on its disk.

**Cause.** Live runs cannot pass a hole in the block of the mark, so no witness could confirm anything more. That ended in two ways.

- If the post had also lost an unmarked packet, it began a new term, and waited for `promote`. An opening says how many updates came before it, and the post read that from its last marked packet.
- If not, it never began one, and said only that "fewer than two other nodes are confirming updates". The test found this one.

**Fix.** A stalled post with two witnesses begins a new term if nobody in reach can fill such a hole. It keeps the count of updates at its mark in memory, and opens there.
From then on it is [the case of a restarted post](lost-packet-in-the-last-block-stops-the-post.md): it pads the block, and no number is given again. The hole fills when its holders return. A second reader (a model) upholds this.

**The checker.** A report in that hole was then published again, marked `may_repeat`. The checker took that copy for proof that the first number was in reach, and blamed the readers that were sent past it.
It now lets a reader pass such a number only if a fault destroyed it, no disk in reach holds it, and the reader got the marked repeat. A second reader (a model) upholds this.

**Cost.** The site accepts nothing for about 40 s. A post that restarts before it has opened that term has forgotten the count, and still waits for `promote`. One whose term has marked nothing yet is as before.
