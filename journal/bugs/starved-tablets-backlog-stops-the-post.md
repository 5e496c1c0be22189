# A change anywhere on the site nearly stops the post for a starved tablet's backlog
- State: open
- Kind: promise
- Case: none
- Found by: a run of 6,000 real processes
- Test: `TestAChangeElsewhereDoesNotStopThePostForAStarvedTabletsBacklog` in `internal/lab/sim`, which skips while it shows

**How it showed.** From 180 to 205 s, after a takeover at 153 s, the rule `ceiling` mostly held the post to 15 to 22 updates a second, of 600 offered. It did so for returned tablets about 20,000 packets behind,
on a machine that had over half of its time stolen. One took in 400 frames a second over a single link. Nothing was lost.

The test has six nodes. A starved tablet falls 16,000 behind alone, and then gets just enough time to fill its one link of 400. The post slows to about 365, as it should.
At 65 s an unrelated tablet is switched off, and by 95 s the post accepts 37 a second. With that tablet left on, it stays at about 365.

**Cause.** These steps, in `admit/catchup.go` and `admit/evidence.go`, were confirmed by tracing the test's tablet:

1. It is still `starved`, but also `brimming`, so `trouble` is none. It is no longer named, and may ask for a ceiling like any other.
2. Its backlog is under a minute of its intake, so it is `short`, although it grew while the post was not waiting for it.
3. Any change of the site starts `calm` and `left` afresh, so the backlog is owed within a new minute.
4. `fitsIn` is 0, since the load is over its link. `ceiling` then falls to its floor, `reach*keptShare/2`, which is 19.

The real run has no record of these values. Its ceilings are that floor for one link of 400, and the rest is only read:

- At 201 s a backlog of 53 s of intake is pressed for only if `left` is over 38 s, so something later than the takeover had started a minute. Each tablet that ceases to be starved does that for the whole site
  ("its minute begins only now" leads to `noteChange`). With hundreds that are starved on and off, the minute may never run out.
- Offers waited at the post nearly all the time, which makes `fitsIn` 0 even for a tablet with better links in reach. So each stop prepares the next.

**The cure to try.** Full links entitle a starved tablet to slow the post, but not to stop it, so its backlog is never `short`. With [that one line](../lost/no-stop-for-a-starved-tablet.patch) the test's post accepts at least 364 in every 5 s.
That line passes the unit tests of `admit`, and the whole patch the simulated tests of starved tablets, returns and backlogs. It has not met the kept trials or the checker on this site. It does not cover a tablet that recovers for a few seconds: that should get its minute only once it has stayed well, and should start nobody else's.
