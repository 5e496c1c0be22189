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
| Its offer has no cursor from before the rescue: no accepting post answered its bridge in between, or it went into the stream's window before one had | A retry could take a fresh label, and the bridge could ask more often than twice a second. |

In the first case the second copy changes the state, so it cannot just be made empty. `TestASenderWhoSaysAThenBThenAAcrossASplitEndsAtA` shows that, with a sender who really said it again, which no node can tell from one who said B and then A.
A second reader holds that this is a price, and no limit.
