# A sender that closes behind a backlog and calls again can pass it
- State: open
- Kind: wrong
- Case: its test
- Found by: review
- Test: `TestASenderThatCallsAgainDoesNotPassItsOwnBacklog` in `internal/api/bridge/cotin`, which skips while this shows

A hang-up comes only after all that was sent before it. Until then `cot-in` takes the host's new connection for another sender's, and reads both at once. Nothing is lost.

It is what is left of [the same fault during a stop](sender-passes-its-own-backlog-during-a-stop.md). A new connection could wait until each earlier one of its host has run dry,
but a busy sender on that host might then hold it up for ever. No fix has been tried.
