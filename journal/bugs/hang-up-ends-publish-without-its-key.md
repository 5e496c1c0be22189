# A dropped terminal ended `publish` without its key
- State: fixed
- Kind: promise
- Case: `leads/hang-up-ends-publish-without-its-key`
- Found by: an independent tester (a model)
- Test: `TestAHangUpGivesTheKey` in `cmd/tidecast`

**How it showed.** After SIGHUP the log was empty, so a rerun could only publish the first part twice.

**Cause.** Only SIGINT and SIGTERM were caught.

**Fix.** Every command stops cleanly on SIGHUP too, unless `nohup` has it ignored.
