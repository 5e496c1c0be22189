# A passing dip brings feeders back, on radios that they waste
- State: fixed
- Kind: promise
- Case: its test, on seed 4; part of N122
- Found by: that test, when other changes moved its timing
- Test: `TestTabletsWithSlowRadiosOfTheirOwnPassTheStreamOn` in `internal/lab/sim`, and `TestOnlyALastingFallBringsFeedersBack` in `internal/protocol/admit`

**How it showed.** A site had carried 30 packets a second for 40 s without feeders. It then took them back, and carried 12 for half a minute.

**Cause.** To do without feeders, the site had to beat what they were thought to carry by 30%, which was 28. That margin was asked for at every reading, for ever, and one read 27.

**Fix.** The margin is asked for only until the trial is 20 s old. After that, the site need only match the feeders.
