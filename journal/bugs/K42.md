# Four checks had been loosened or were confused
- State: fixed
- Kind: promise
- Case: K42
- Found by: review
- Test: `TestBacklogsAtTheEdgesOfThePromiseAreCleared` and `TestTrialsThatOnceBrokeAPromise` in `internal/lab/campaign`, `TestUpdatesWithTheSameBytesAreToldApartByTheirPlaces` in `internal/lab/check`

**How it showed.** Trial 5001800 was held to three promises only. A row of the link meter's test had been dropped. The checker confused updates of one byte. The post's slowest 10 s after a tablet's
return were held to 0.09 of what was due, where they had been held to 0.45.

**Fix.** The trial is held to every promise, [the row is back](../a-queue-that-jitter-hides.md), and the checker goes by places.

**The slowest 10 s.** The limit of 0.45 was the check's own, and contradicts the promise, by which the post may slow no sooner than it must. A backlog of 22 s must cost the minute 0.37 of what was due.
To keep 0.45 throughout, the post must slow for at least 40 s of that minute, when it could start some 15 s later and still be in time. So it [slows late](../slowing-late.md), and keeps 0.10 at its slowest.
The test holds it to what is promised: no slowing in the first 10 s, and 0.55 over the minute.
