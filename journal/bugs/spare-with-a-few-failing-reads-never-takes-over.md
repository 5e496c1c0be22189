# A spare whose card failed a few reads said that it was ready, and never took over
- State: fixed
- Kind: hang
- Case: `order9/spare-with-a-few-failing-reads-never-takes-over`
- Found by: an independent tester (a model)
- Test: `TestASpareWhoseReadsHaveLatelyFailedTakesOverFromADeadPost` in `internal/protocol/ledger`

**How it showed.** A spare's card failed one read in ten. The post died, and nothing was accepted in 60 s. A post with such a card gave its role away, and did not take it back when the spare died. No release has it.

**Cause.** A disk whose reads keep failing had come to count as failing, so that a spare would relieve its post. That also kept such a node from bidding, even with no post at all.

**Fix.** Failing reads stop only a bid against a post that still runs.

**Cost.** Of two spares, the one with the bad card may bid first. The other then relieves it.
