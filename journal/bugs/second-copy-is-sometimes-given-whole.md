# An event that both sides heard comes twice if its cursor is late, or it has no subject
- State: open
- Kind: wrong
- Case: its test
- Found by: a second reader
- Test: `TestACursorIsAskedForWhileAnEarlierAnswerIsOnItsWay` (skips while it shows) and `TestACursorIsAskedForAtAnArrivalAndNotAtTheNextSurvey` in `internal/api/bridge`, and `TestAnEventThatBothSidesOfASplitHeardIsReadOnce` in `internal/protocol/ledger`

[Echoes](split-repeats-an-event-that-both-sides-heard.md) left two repeats beyond [those that no system could avoid](second-copy-may-be-a-new-sending.md). Nothing was lost.

| case | fix |
| --- | --- |
| The rescue fell between the event and the bridge's next survey, up to half a second later. | The bridge asks as soon as an event lacks a cursor, with one request at a time. A routine offer waits for that attempt, since it may then queue at the post. An alert does not wait. |
| It had no subject, and followed another event with none. The post took all those for one uid, so it thought that the first copy was outranked. | A label that loses its subject, at the bridge or at the post, keeps a hash of it: `Label.About`. Events rank by that hash, whether or not they have the subject. |

The second also hid a wrong blank: a copy was empty though an event of its uid outranked the first, if just one of those had lost its subject.
A publisher that gives neither a subject nor a hash has not said what its events replace, so they still count as one uid.

**What asking takes.** One round trip, or two if a request is already on its way. While no post answers, the bridge asks again after 50 ms, and a survey that waits for a silent node asks the others each 200 ms.
A post that has just gone silent holds a request until the next survey. A rescue within those times still repeats the event.

**A second reader's verdict: part of that is open.** A request's trip to the post is a limit, as is any time in which no post could answer. The other waits are the bridge's own choice.
It could ask at each arrival without waiting for an earlier answer, ask the spares at the same moment, and leave a request with each until it leads. The price is more requests. It is not built.
The case with no subject is fixed, and events that name no uid must count as one.

The window was once wider still: an update that was first offered with no cursor had none at any retry, however long the post refused it.
A retry now takes the cursor that has come since (`TestARetryHasTheCursorThatCameAfterItsFirstAttempt`).
