# A new tablet waits a minute or more for a large state under a steady feed

- State: open
- Kind: promise
- Case: `sizes/new-tablet-waits-minutes-for-a-large-state`
- Found by: a tester (a model)
- Test: `test/open/remains/new-tablet-waits-minutes-for-a-large-state.py`

**How it shows.** The stream was 200 packets a second, and the tablet's link three times that. `state` took 64 s, which is the time to fetch the whole history. With 2,000 subjects it took 5 s.

**Cause.** The post starts only every 16th block with a page, and writes a whole sweep only in a lull. So the last sweep can lie 16 times the state's size back.

**Mended in part.** Pages come faster [under a feed that the table cannot keep up with](busy-post-falls-ever-further-behind-its-state.md), and [after a restart](restarted-post-leaves-the-state-in-the-history.md). Neither is this case.
