# A crowd with no group frames is held to its slowest way in
- State: fixed
- Kind: promise
- Case: its trial, and campaign seed 2305843009309694146
- Found by: a developer (a model), in the simulator
- Test: `TestAFeederGivesWayOnlyToANeighbourThatHasTheStreamSooner` in `internal/protocol/schedule/coded`; the trials `two-ways-into-a-crowd` and `2305843009309694146` in `internal/lab/campaign`

**How it showed.** A crowd has one way in of 40 packets/s and one of 400. The whole site gets 46 a second, of a cut of 113, on about half of the seeds.

**Cause.** The stream is a trickle, so each tablet has one feeder, which must be nearer the post. The tablet at the slow way is as near as the one at the fast way. It keeps the slow link as its feeder, and feeds others.
The post follows the worst of them, and 46 is too slow to end the trickle.

**Fix.** A tablet takes as its feeder any neighbour that has had the stream 0.35 s sooner than the feeder could give it, on average over 4 s. So the feeders turn round one by one, from the fast side. A tablet that it feeds cannot be that far ahead.
If a later choice does close a circle, the oldest block stands still, and the tablet goes back to a feeder nearer the post. Its trial keeps every promise on 20 seeds of 20, and that of the campaign on 8 of 8.

**Options.** Counting a slow way in as several hops was not built: it cannot see a slow link further up, and depths also choose the way of the worst values. Nor was giving the tablet at the slow way no feeder, since all its neighbours in the crowd may be fed by it.
My first try let a tablet go back to a slow way in, whose far end is always ahead. With that, and with [a new feeder's waste](new-link-slows-a-trickling-crowd.md), the campaign's seed got 73%.

**Cost.** A tablet may be fed by a longer way, and changes its feeder more often. The first turn takes about 5 s.
