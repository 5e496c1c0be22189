# An event that both sides heard comes twice if its cursor is late, or it has no subject
- State: open
- Kind: wrong
- Case: its test
- Found by: a second reader
- Test: `TestAnEventThatBothSidesOfASplitHeardIsReadOnce` in `internal/protocol/ledger`, which passes and pins the second of these

[Echoes](split-repeats-an-event-that-both-sides-heard.md) leave two repeats beyond [those that no system could avoid](second-copy-may-be-a-new-sending.md). Nothing is lost.

| case | not built |
| --- | --- |
| The rescue falls between the event and the bridge's next survey, up to half a second later. Only one round trip of that is needed. | The bridge could ask at each arrival. |
| It has no subject, and follows another event with none. The post takes all those for one uid, so it thinks that the first copy is outranked. | A label could keep a hash of the subject that it lost. |

**Fixed.** The window was wider: an update that was first offered with no cursor had none at any retry, however long the post refused it.
A retry now takes the cursor that has come since (`TestARetryHasTheCursorThatCameAfterItsFirstAttempt`).
