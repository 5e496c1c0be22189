# A post that was killed under full load waited for `promote`
- State: fixed
- Kind: hang
- Case: `busy-post-takes-its-own-log-for-a-backup`
- Found by: an independent tester (a model)
- Test: `TestTheLogNeverOutrunsItsRecordByMoreThanAStartAllows` in `internal/protocol/ledger/press`

**How it showed.** The post was loaded flat out over a LAN, with syncs of 0.1 or 0.3 s, and killed while one tablet was off. It then said that some of its files were older than the others. Nothing had been copied or damaged.

**Cause.** A start takes a log that is over 8,192 packets beyond its record for a sign of an old record. We had only assumed that a post never writes so much between saves. One batch could hold 16,320.

**Fix.** The press takes in nothing beyond that distance, so the assumption is now an invariant. The simulator asserts it.

**What was weighed.** A wider allowance would have passed a segment's length, and a tablet may have shed that much.

**Cost.** A post makes at most 8,192 packets for each save of its record. Radios carry a few hundred a second.
Flat out on one machine, three alternating runs carried 35,100, 37,500 and 37,700 updates of 1 KB a second, against 34,300, 36,100 and 36,500 for the third release.

**The case** waits for a log that is over 8,500 packets beyond its record, so it now gives up with an error. The most that it saw was 5,708. Its control, a kill at 5,244, passes.
