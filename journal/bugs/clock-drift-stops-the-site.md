# Clocks that drifted apart read as a queue that never drained
- State: fixed
- Kind: promise
- Case: `lab/clock-drift-stops-the-site`
- Found by: an independent tester (a model)
- Test: `TestDriftingClocksCostNoRate` in `internal/lab/sim`

The meter allowed for 200 parts per million. A peer's clock that gained more made every delay longer than the last, and the link slowed to drain a queue that was not there.
Flat out, a cut of 297 gave 144 at a drift of 5,000 and 26 at 100,000, on the worst of four seeds.

A frame arrives between its sending and its ack. So any two acks bound the rate at which the clocks part, whatever the queues (`link/skew.go`). Nothing is corrected until the bounds exclude
200 parts per million, so ordinary links are as they were. All four seeds now get over 290 at 30,000 and 100,000.

The middle of the bounds was a poor estimate: a slow peer's clock hides a growing queue, and that queue loosens the upper bound. An estimate close to the lower bound gave only 233 at 100,000.
What is used is the slope between two lower bounds, capped by the middle. At a drift of -5,000 the bounds take 30 s to decide, and a queue of about 100 ms is left standing.
