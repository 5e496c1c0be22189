# On cards whose syncs take nearly half a second, updates are over 5 s late
- State: fixed
- Kind: promise
- Case: `disks2/slow-cards-miss-the-delay`
- Found by: an independent tester (a model)
- Test: `TestPacketsDoNotWaitForWhatGoesWithThemAndTheirSyncWaitsForBoth` in `internal/protocol/store`, and `TestAStartListsAgainWhatACrashLeftUnmarkedAndWithoutDigests` in `internal/protocol/ledger`

**How it shows.** It takes several faults (three slow cards). The tester saw this: Delay in s at 300 a second, new against 89f110f, run side by side: syncs of 250 ms, 2.0-2.8 / 1.2-1.7; 400 ms, 3.5-5.0 / 2.0-3.6; 480 ms, 4.5-11.5 / 2.7-5.4.

**Cause.** By reading, each batch now syncs its digests before its segment, which made the delay about 1.6 times as long.

**Fix.** A job writes and syncs the digests and the packets at the same time, and ends when both have.
A crash can now leave packets without digests. The node has given no receipt for those, and at its start it saves the digests of any for which it still could.

**Cost.** Packets of that one job which were already accepted can stay without digests on this disk. A card that does only one sync at a time gains nothing. The simulator still writes the digests first.
