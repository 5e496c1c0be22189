# A ping cost the rest of a file of events
- State: fixed
- Kind: loss
- Case: its test
- Found by: an independent tester (a model)
- Test: `TestASenderThatNeverReadsLosesNothingByAPing` in `internal/api/bridge/cotin`

**How it showed.** A file of one ping and 5,000 markers was sent with `cat`. 530 were published.

**Cause.** The bridge answered at once. A system resets a connection that is closed with input unread, and throws away what it has yet to send.

**Fix.** The answer waits until nothing is unread and the sender has paused, or five seconds have passed. The bridge says so if a connection is reset.

**Cost.** A ping is answered a quarter of a second later. A slow link [needed more](ping-on-a-slow-link-costs-the-file.md).
