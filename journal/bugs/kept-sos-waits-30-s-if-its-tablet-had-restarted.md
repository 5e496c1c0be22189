# An SOS that a neighbour brings waits 30 s at the post if its tablet had restarted
- State: fixed
- Kind: promise
- Case: `crews2/kept-sos-waits-30-s-if-its-tablet-had-restarted`
- Found by: an independent tester (a model)
- Test: `TestAKeptSOSDoesNotWaitForAReportThatIsPublished` in `internal/lab/sim`

**How it shows.** It takes several faults. The tester saw this: a boat out of reach sends an urgent note, restarts, sends an SOS and dies. Its neighbour brings both, and the post holds the SOS for 34 s after publishing the note (0.2 s with no restart). It can add up: of 100 short reports over three restarts, the last 4 were still out after 100 s (one run; 10 s at 89f110f). Regression: 89f110f passes (6 s).

**Cause.** The post waits for the report before it under the same run. The neighbour's copy of that is signed by the earlier run, so only the timeout ends the wait.

**Fix.** A piece says when the report before it was queued. If the log has that very try, its turn has come, whichever run signed it and whichever post took it. [The options](../what-neighbours-keep.md) are in the journal.

**Cost.** One more search of the log for an urgent report that waits. Pieces that a neighbour saved under 89f110f do not say, and can still wait 30 s.
