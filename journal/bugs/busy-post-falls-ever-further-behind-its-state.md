# A busy post fell ever further behind its own state
- State: fixed
- Kind: promise
- Case: `sizes/busy-post-falls-ever-further-behind-its-state`
- Found by: a tester (a model)
- Test: `TestATableThatIsSlowerThanThePressSaysSoLongBeforeItLosesTrack`

**How it showed.** At 18,000 updates a second with subjects, the table was a million behind after 100 s, and 9 of 10 addressed orders went to everybody.

**Cause.** Admission took no account of the table, which is slower than the press.

**Fix.** Routine updates wait while the table has work ready and 2 MiB to take in. With that alone a new tablet still took 54 s over `state`, since its table is no faster than the post's. So under such a feed the post also starts every fourth block with a page, whenever the updates since the last sweep outweigh three sweeps.

**What it cost.** A feed with subjects goes no faster than the post's table, and pages then take up to a quarter of the packets.
