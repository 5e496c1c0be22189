# Slow cards miss the delay
- State: open
- Kind: promise
- Case: `disks2/slow-cards-miss-the-delay`
- Found by: an independent tester (a model)
- Test: `test/open/disks2/slow-cards-miss-the-delay.py`

**How it shows.** It takes several faults (three slow cards). The tester saw this: Delay in s at 300 a second, new against 89f110f, run side by side: syncs of 250 ms, 2.0-2.8 / 1.2-1.7; 400 ms, 3.5-5.0 / 2.0-3.6; 480 ms, 4.5-11.5 / 2.7-5.4.

**Cause.** As the tester read the code: not traced.

It has no fix yet.
