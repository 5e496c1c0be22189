# A report that its tablet restated had no `time`
- State: fixed
- Kind: promise
- Case: none
- Found by: an independent tester (a model)
- Test: `TestARestatedReportHasTheTimeOfItsPacket` in `internal/base/packet`

**How it showed.** The manual says that only updates from early releases lack a `time`. On real nodes that restarted, up to 25 of 7,000 updates had none. All were empty statements of rank.
A restated report with a value takes the same way through the code, and would have had none in the state.

**Cause.** The post marks both kinds as recovered. A recovered update carries its first time in place of its packet's, and these have no first time.

**Fix.** A reader gives the packet's time to a labelled update that has no other. Labels are newer than times, so no update of an early release gains a false one.

**Not taken.** Having the post write a time. That would leave the stored ones without.
