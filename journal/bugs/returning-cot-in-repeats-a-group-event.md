# A `cot-in` that came back with `--spare` repeated a group's events
- State: fixed
- Kind: wrong
- Case: its test
- Found by: an independent tester (a model)
- Test: `TestASavedEventOfAGroupIsNotSentInTheRoundThatFindsIt` in `internal/api/bridge`

**How it showed.** The post's machine died with 10 events on their way, and the spare's bridge published them. When the machine came back, all 10 were published again.

**Cause.** The bridge decided that it might send, and only then took up its spools. So the saved offers went before the stream had been searched.

**Fix.** It sends nothing in a round that takes up a group's events.

**Cost.** Half a second at such a start.
