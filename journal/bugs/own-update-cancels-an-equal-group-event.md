# A `cot-in` could take its own update for another bridge's copy of an equal event
- State: fixed
- Kind: loss
- Case: its test
- Found by: review
- Test: `TestAnUpdateThatMayBeTheBridgesOwnCancelsNoEqualEvent` in `internal/api/bridge/cotin`

**How it showed.** Only in its test. A bridge had offered one event, and withheld an equal one. It found the first in the stream before the post's answer had come, and dropped the second.

**Cause.** A bridge knows an update for its own only from that answer.

**Fix.** No update counts as a copy while an equal offer of the bridge's own is on its way.

**Cost.** A true copy that appears in that moment is missed, so an event that a sender repeats unchanged can come once more.
