# `subscribe` cut another program's lines from its output
- State: fixed
- Kind: wrong
- Case: `clients/subscribe-cuts-what-others-wrote`
- Found by: an independent tester (a model)
- Test: `TestARerunRemovesNothingThatItDidNotWrite` in `cmd/tidecast`

**How it showed.** A rerun cut a shared file from 103 lines to 3.

**Cause.** Everything from the first zero byte beyond the mark was taken for a power cut's leavings, and so was a last line with no end.

**Fix.** Nothing is removed at the start. As each line is due, what is there is compared with it. A half line is completed. Bytes are removed only if they are all zeros, or match up to a zero and lie within a write that the cursor file had announced.

The older test of power cuts put back a cursor file with no announcement, and added zeros beyond what was written. Neither can happen now, so it stages the announcement.
