# A crowd with no group frames is held to its slowest way in
- State: open
- Kind: promise
- Case: its test, and probably campaign seed 2305843009309694146
- Found by: a developer (a model), in the simulator
- Test: `test/open/links/crowd-is-fed-by-its-slow-way-in.py`

**How it shows.** A crowd has one way in of 40 packets/s and one of 400. The whole site gets 46 a second, of a cut of 113, on about half of the seeds.

**Cause.** The stream is a trickle, so each tablet has one feeder, which must be nearer the post. The tablet at the slow way is as near as the one at the fast way. It keeps the slow link as its feeder, and feeds others.
The post follows the worst of them, and 46 is too slow to end the trickle.

**Why it is open.** No fix has been built. Counting a slow way in as several hops would turn the feeders round, but depths also choose the speaker and the way of the worst values. Taking any neighbour that is ahead as a feeder can form a circle once all are level.
