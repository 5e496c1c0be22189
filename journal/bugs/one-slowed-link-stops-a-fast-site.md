# After a link falls from 10,000 to 40, the site gets just under 85% of the new cut
- State: open
- Kind: promise
- Case: `mesh/one-slowed-link-stops-a-fast-site`
- Found by: an independent tester (a model)
- Test: `test/open/links/slowed-link-leaves-a-tablet-late.py`, and for the part that is mended `TestASwampedTabletLeavesTheOthersTheirRate` in `internal/lab/sim`

The others got 1 update a second. [The rule for a swamped tablet](late-tablet-after-a-burst-stalls-the-post.md) gives them 36.5 in the simulator, but 32 to 34 on real processes, where 34 is due.

The backlog must shrink by a block in 20 s, which is 3.2 a second, so the link must bring 37.2. It brings about 36. The first guess was the greeting that takes a frame each second. Sending a third as many
gained nothing, and was undone. A trace shows the link full while the meter knows it for a shaper, and idle about 7% of the time while it does not, which on a busy machine is most of the time.
`tookTokens` gives up on a bucket once the jitter passes about 2 ms, and that is the next place to look.

The tablet itself also breaks `delay` and `admission`, since it lacks over 100 s of the cut. The window lets a quarter of a second of the stream out, which is 2,500 packets, and the stream goes on
until the ceiling arrives. To clear in a minute, under 1,800 could be on their way, which is less than the time between two reports at 10,000 a second.
