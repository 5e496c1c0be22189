# A slow card stops the site beside a spare
- State: fixed
- Kind: promise
- Case: slow-card-stops-the-site-beside-a-spare
- Found by: a tester (a model)
- Test: `TestASpareStandsInWhileThePostsDiskTakesSecondsOverEachWrite` and `TestAPostWithASlowDiskAndNoSpareBlamesTheDisk` in `internal/protocol/ledger`

**How it showed.** The post's card took 4 s over each sync. An order took 28 s, the sound spare never took over, and the post blamed its tablets.

**Cause.** Only one job of over 10 s counted as trouble, though an acceptance waits for several.

**Fix.** After five jobs of 2.5 s each, the post's pulse says that it is failing, so a spare takes over. The role comes back only once 20 s pass with no such job. A post with no spare goes on, and names its disk when it refuses.

**Cost.** None that was measured. A card that takes 1.5 s over each sync is still not noticed.
