# 6,000 real processes fell to 2% of their cut after a takeover, and the fix has been tried on only 300
- State: open
- Kind: promise
- Case: N34
- Found by: a reader (a model) of the manual and the journal at 89f110f
- Test: `TestStallsAreNotTakenForASharedChannelOnAQuietLink` in `internal/protocol/link` (skips while it shows)

The only run on 6,000 real processes collapsed to 2% of its cut after a takeover, and the likely cause was checked on 300 only. It is in no count of open bugs.

At 89f110f the evidence was in journal/six-thousand-real-processes.md.

No test on one machine can repeat the run: 6,000 processes at 600 packets/s need about 370 cores. The test shows what is left of the likely cause, on one link: a stall is taken for a shared channel.
That this was the run's cause is still an inference, so a pass of that test would not close this entry.
