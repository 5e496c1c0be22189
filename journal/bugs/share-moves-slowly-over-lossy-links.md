# A tablet could take over three minutes to fetch its share of old history
- State: fixed
- Kind: promise
- Case: its test
- Found by: review
- Test: `TestRandomHolesAllMend` in `internal/protocol/ledger`, with `-seeds 200` (seed 39)

**How it shows.** Three minutes after the last fault, tablets on a chain of lossy links still fetch segments of which the site has too few copies. No reader waits for those, so they come at about 10 packets a second. Meanwhile they are on fewer disks.

The test demanded an end within three minutes. When one seed of 200 took 200 s, it was changed to allow any time, so long as less is lacking. The first limit is back.

**Cause.** A background lane's window is one packet, plus what it brings in its search's round trip and 0.15 s. Over four links that lose a fifth of their frames, resends add more than that.
The lane took this for another's queue, and gave way on an idle path: 12 packets a second.

**Fix.** A lane whose window has been under four packets for 20 s allows 0.35 s of queue in place of 0.1 s. That is half of what a reader's orders keep, so it still gives way to those. Other lanes are unchanged.
A path whose resends add over 0.4 s is still slow in the background.
