# A map's test failed now and then, when another test started a process
- State: fixed
- Kind: promise
- Case: `TestEveryMapEndsWithWhatDevicesLastSaid` beside the tests that start Chromium, seen once
- Found by: a developer (a model)
- Test: `TestAPictureOpensWhileProcessesAreStarted` in `internal/api/picture`

**Cause.** A picture's file is first opened to read, for its check. bbolt does not unlock such a file, but only closes it. A process that is started meanwhile has a copy of the descriptor until it runs its program, and so holds the lock.
The next open waits 5 s for that, which in virtual time is no wait. The test's map then started with an empty picture, which a real one would fill from the stream. The failed run's log was not kept, so this is inferred from its result. The new test failed in 9 runs of 10.

**The fix.** No process is started while the file is open to read.
