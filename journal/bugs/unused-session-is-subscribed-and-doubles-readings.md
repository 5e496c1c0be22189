# A session that had never been subscribed was given topics, and doubled their readings
- State: fixed
- Kind: wrong
- Case: its test
- Found by: an independent tester (a model)
- Test: `TestARunThatNeverReachedItsBrokerDoublesNoReading` in `test/system/bridges`

**How it showed.** A bridge ran with new topics while its broker was off, and was then split in three. All 30 readings on the last part's topic came twice.

**Cause.** Notes are saved before any subscription. The first bridge to look into that session made it, and the next took it for a real one and kept its topics subscribed.

**Fix.** A bridge that finds no such session notes that it holds none of its topics.

**Cost.** None.
