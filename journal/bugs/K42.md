# Four checks had been loosened or were confused
- State: open
- Kind: promise
- Case: K42
- Found by: review
- Test: `TestBacklogsAtTheEdgesOfThePromiseAreCleared` (skips while it shows) and `TestTrialsThatOnceBrokeAPromise` in `internal/lab/campaign`, `TestUpdatesWithTheSameBytesAreToldApartByTheirPlaces` in `internal/lab/check`

**How it showed.** Trial 5001800 was held to three promises only. A row of the link meter's test had been dropped. The checker confused updates of one byte. The post's slowest 10 s after a tablet's
return were held to 0.09 of what was due, where they had been held to 0.45.

**Fix.** The trial is held to every promise, [the row is back](../a-queue-that-jitter-hides.md), and the checker goes by places.

**Still open.** The slowest 10 s are 0.10. The post [slows as late as it can](../slowing-late.md), which the promise asks for, so the same cost falls into fewer seconds: it keeps 1.78 in the first 10 s and 0.61 over the minute,
where a backlog of 22 s must cost 0.37. Slowing evenly would meet 0.45, and would slow for backlogs that a later change excuses. That was not tried again.
