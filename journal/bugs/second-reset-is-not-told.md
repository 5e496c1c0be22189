# `cot-in` said nothing of a second connection that was reset within ten seconds
- State: fixed
- Kind: promise
- Case: its test
- Found by: a developer (a model), while fixing [the same mistake elsewhere](replaced-topics-of-a-visited-bridge-are-left-in-silence.md)
- Test: `TestEachConnectionThatIsResetIsToldOf` in `internal/api/bridge/cotin`

**How it showed.** A reset can lose events that were on their way, and the bridge names the sender. Of two resets it named only the first.

**Cause.** The notice was of the kind for a trouble that lasts, whose repeats are dropped.

**Fix and cost.** Resets are counted like other losses, so the total and the last sender follow. It costs nothing.
