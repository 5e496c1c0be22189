# After a link falls from 10,000 to 40, the site gets just under 85% of the new cut
- State: open
- Kind: promise
- Case: `mesh/one-slowed-link-stops-a-fast-site`
- Found by: an independent tester (a model)
- Test: `TestASwampedTabletLeavesTheOthersTheirRate` in `internal/lab/sim`

The others got 1 update a second. [The rule for a swamped tablet](late-tablet-after-a-burst-stalls-the-post.md) gives them 35.7 in the simulator, but 32 to 33 on real processes, where 34 is due.

The backlog must shrink by a block in 20 s, which is 3.2 a second, so the link must bring 37.2. It brings about 36. A greeting takes one frame a second, which the meter does not know of,
and the meter then wanders between 37 and 43. Sending greetings to a linked peer less often, or telling the meter of them, is the next thing to try.

The tablet itself also breaks `delay` and `admission`, since it lacks over 100 s of the cut. The window lets a quarter of a second of the stream out, which is 2,500 packets, and the stream goes on
until the ceiling arrives. To clear in a minute, under 1,800 could be on their way, which is less than the time between two reports at 10,000 a second.
