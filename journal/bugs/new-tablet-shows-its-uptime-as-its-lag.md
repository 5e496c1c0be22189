# A new tablet showed its uptime as its lag
- State: fixed
- Kind: wrong
- Case: its test
- Found by: an independent tester (a model)
- Test: `TestANewTabletsLagIsTheAgeOfWhatItLacksAndItsWaitIsGiven` in `internal/host/overview`

**How it showed.** A new tablet with 100 minutes to fetch showed a lag of 14.5 s.

**Cause.** The post dated a backlog only for a tablet that had not gone to the live stream, and only back to its own start. Nothing said how long the fetching would take.

**Fix.** A report names the first packet that its tablet lacks, and the post dates that, from its log if need be. Each row also gives the time to catch up, since an hour's backlog may have been published in seconds.
