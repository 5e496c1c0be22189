# A tablet can take over three minutes to fetch its share of old history
- State: open
- Kind: promise
- Case: its test
- Found by: review
- Test: `TestRandomHolesAllMend` in `internal/protocol/ledger`, with `-seeds 200`, which skips a seed that shows this

**How it shows.** Three minutes after the last fault, tablets on a chain of lossy links still fetch segments of which the site has too few copies. No reader waits for those, so they come at about 10 packets a second. Meanwhile they are on fewer disks.

The test demanded an end within three minutes. When one seed of 200 took 200 s, it was changed to allow any time, so long as less is lacking. A second reader put a limit back: a slow seed is reported, and the test fails if it
takes two minutes more, or if over one seed in 100 is slow.

**Why it is open.** Such a fetch could take all of a link that is otherwise idle. That was not tried.
