# A late search overfills a channel with a deep queue
- State: fixed
- Kind: promise
- Case: its test, on seed 210; part of N122
- Found by: that test, when other changes moved its timing
- Test: `TestLossyAndDeepChannelsKeepEveryPromise` in `internal/lab/sim`, and `TestALateSearchOnAFullChannelTakesSmallSteps` in `internal/protocol/admit`

**How it showed.** One seed of 25 had a p99 of 5.24 s.

**Cause.** A search began at 60 s, and planned for 132 packets a second on a channel of 95. A late search shortens its steps when it sees a shortfall, but what waited was in the channel's queue. That lengthened the round trip, and so widened the window too.

**Fix.** On a full channel with a standing queue, a search takes small steps once the site has been still for 30 s. The two worst of the 25 seeds went from 5.24 and 4.04 s to 3.63 and 3.61 s, and the least share stayed 0.93.
