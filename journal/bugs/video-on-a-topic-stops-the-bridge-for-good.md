# One message of 250 MB ended the bridge at every start
- State: fixed
- Kind: crash
- Case: `leads/video-on-a-topic-stops-the-bridge-for-good`
- Found by: an independent tester (a model)
- Test: `TestAVideoIsPassedOverWithoutBeingHeld` in `internal/api/bridge/mqtt`

**How it showed.** It ran out of memory four times, and 0 of the 50 readings behind it came.

**Cause.** The whole packet was read and encoded before its length was looked at.

**Fix.** A payload over the limit is only hashed as it passes, and is then counted and confirmed.

**Wrong turns.** Telling the broker of a largest packet would have had it drop the message with no word to anybody.

**Cost.** It still has to cross the link.
