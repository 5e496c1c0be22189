# An event that both sides heard can still come twice if it waited in a bridge
- State: open
- Kind: wrong
- Case: its test
- Found by: a second reader
- Test: `TestAnEventThatBothSidesOfASplitHeardIsReadOnce` in `internal/protocol/ledger`, which passes and pins the first of these

[Echoes](split-repeats-an-event-that-both-sides-heard.md) leave two repeats that another design could avoid. Nothing is lost.

| case | not built |
| --- | --- |
| The first copy ranks below an older event of its uid, or has no subject | An echo could lend its place and label to the first copy. Every reader would need that rule. |
| Nothing shows that the second was heard before the rescue | The bridge could save its node's cursor with each event, in place of a wait. |
