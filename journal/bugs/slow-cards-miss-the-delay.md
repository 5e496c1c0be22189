# On cards whose syncs take nearly half a second, updates are over 5 s late
- State: open
- Kind: promise
- Case: `disks2/slow-cards-miss-the-delay`
- Found by: an independent tester (a model)
- Test: `test/open/disks2/slow-cards-miss-the-delay.py`

**How it shows.** It takes several faults (three slow cards). The tester saw this: Delay in s at 300 a second, new against 89f110f, run side by side: syncs of 250 ms, 2.0-2.8 / 1.2-1.7; 400 ms, 3.5-5.0 / 2.0-3.6; 480 ms, 4.5-11.5 / 2.7-5.4.

**Cause.** By reading, each batch now syncs its digests before its segment, which made the delay about 1.6 times as long.

It has no fix yet.
