# A new tablet waited a minute or more for a large state under a steady feed

- State: fixed
- Kind: promise
- Case: `sizes/new-tablet-waits-minutes-for-a-large-state`
- Found by: a tester (a model)
- Test: `TestANewTabletGetsALargeStateSoonUnderASteadyFeed`

**How it showed.** The stream was 200 packets a second, and the tablet's link three times that. `state` took 64 s, which is the time to fetch the whole history. With 2,000 subjects it took 5 s.

**Cause.** The post started only every 16th block with a page, and wrote a whole sweep only in a lull. So the last sweep could lie 16 times the state's size back.

**Fix.** A tablet whose links carry over twice the stream, and would need over 10 s for what it must read, asks for a sweep. It searches for a name that nobody holds, so relays of any release pass that on, and the wire is unchanged.
The post writes one if it has room, and the updates since the last come to three sweeps. The case then took 23 s on a busy machine, and the simulated test 7 s, from 47.

Writing pages faster all the time was not built. It would add a third to every tablet's traffic and history, whether or not any is new.

**What it cost.** Every tablet carries that sweep, and a routine update can wait about a second behind it. A member that keeps asking can make a quarter of the packets pages, while the post has room.
