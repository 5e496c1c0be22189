# An event that both sides heard comes twice if its cursor is late, or it has no subject
- State: fixed
- Kind: wrong
- Case: its test
- Found by: a second reader
- Test: `TestACursorIsAskedForWhileAnEarlierAnswerIsOnItsWay` and `TestACursorIsAskedForAtAnArrivalAndNotAtTheNextSurvey` in `internal/api/bridge`, `TestASpareAnswersForItsCursorAsItTakesOver` in `internal/api/client`, and `TestAnEventThatBothSidesOfASplitHeardIsReadOnce` in `internal/protocol/ledger`

[Echoes](split-repeats-an-event-that-both-sides-heard.md) left two repeats beyond [those that no system could avoid](second-copy-may-be-a-new-sending.md). Nothing was lost.

| case | fix |
| --- | --- |
| The rescue fell between the event and the bridge's next survey, up to half a second later. | The bridge asks as each event comes. A routine offer waits for its cursor, since it may then queue at the post. An alert does not wait, since its name shows a second copy. |
| It had no subject, and followed another event with none. The post took all those for one uid, so it thought that the first copy was outranked. | A label that loses its subject, at the bridge or at the post, keeps a hash of it: `Label.About`. Events rank by that hash, whether or not they have the subject. |

The second also hid a wrong blank: a copy was empty though an event of its uid outranked the first, if just one of those had lost its subject.
A publisher that gives neither a subject nor a hash has not said what its events replace, so they still count as one uid.

**The first fix only narrowed that.** It made one request at a time, of one node, and rested while no post answered. A second reader found that only a request's trip is a limit, and any time in which no post could answer.

| The bridge's own wait | What replaced it |
| --- | --- |
| For an earlier answer, and for a new connection | One connection stays open, `POST /v1/cursors`, and each arrival writes a byte to it. |
| For a post that has just gone silent | Every node that the bridge knows gets each request. A replaced post's answer is passed over while a later post answers surveys. |
| Between requests while there is no post | A spare keeps the request, and answers it in the step that opens its term. So does a post that refuses updates. |

A new post's cursor is after all that its term took over, though it may not have delivered that yet. A lower one could blank an event that was sent again.
What is left is [the limit](second-copy-may-be-a-new-sending.md): no request could reach a post between the event and the rescue. A node that is down is called again each 50 ms.
The case with no subject is fixed, and events that name no uid must count as one.

The window was once wider still: an update that was first offered with no cursor had none at any retry, however long the post refused it.
A retry now takes the cursor that has come since (`TestARetryHasTheCursorThatCameAfterItsFirstAttempt`).

**A second reader upholds this.** A node that is down can only be polled, so the 50 ms can be moved and not removed. The manual states the case, as a bridge that reached no post.
The replaced tests are as strict. The one that skipped now gets no answer until its third request, so a bridge that waited for an answer would fail it.
