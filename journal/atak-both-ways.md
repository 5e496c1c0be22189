# ATAK both ways

## The problem

ATAK's emergency was answered with NOT SENT, and an order in plain text sent it no byte. Reports could carry events, but ATAK believes whatever it is given:
an event replaces anything with its uid, a deletion removes anything that it names, and a callsign is free text. No real ATAK was run. The facts are from [its source](what-atak-needs.md).

## Whose event is it?

| Option | Why not |
| --- | --- |
| The sending bridge names its events | A stolen tablet runs its own bridge. |
| A uid belongs to whoever used it first | Every reader needs all of the history to know who that was, and a thief can claim the uid of a crew's next alarm. |
| The post checks and rewrites | The ledger would parse XML, and the stream would lose ATAK's bytes. |
| **The reading bridge puts every uid and callsign under the report's sender** | Chosen. It needs no memory and no order. The price is that crews cannot edit each other's markers. |

Rewriting only the event's uid is not enough:

| ATAK | Where | So the bridge |
| --- | --- | --- |
| Takes a message's sender from its uid's second part, or from `remarks`, and its conversation from `id`. A message can also delete a group. | `ChatMessageParser.java` | Writes chat anew, escapes the dots in a name, and allows only the rooms of teams and roles |
| Shows an alarm's `type` as free text, and sounds none without a `link` | `EmergencyAlertReceiver.java` | Writes alarms anew |
| Deletes whatever a `link` names | `CotDeleteImporter.java` | Writes deletions anew |

Markers keep only the details on a list, and any uid or name inside those is claimed too, since routes and drawings hold further ones. A fuzz test checks that nothing is served outside the sender's name.

## Reading an order

ATAK sends a read receipt only for a private message from a contact that it knows (`GeoChatService.java`), and a contact needs a friendly marker (`ContactListDetailHandler.java`).
So an order in All Chat Rooms can never be acknowledged. Each device gets its own copy from a contact at 0, 0. The message's id is the order's first cursor, so a recovered order is the same message.
Receipts between crews are not carried: their uid must be the other crew's own id, outside the sender's name.

## Subjects

- **An alarm is on `cot/UID`, and not on the map's `sos`.** With one subject, a second device's cancellation would end the first's alarm.
- **The position is on the map's `position`, under one uid,** so a tablet that runs both is one boat.
- **Chat has none.** A report's subject never expires, so chat would use up the tablet's share of the state.
- **An alarm's repeats are routine,** since each urgent report sounds on every map.

Only the state orders a crew's reports, but on a slow link it lags. So an urgent report is shown at once, and the state overrules it later.
A watch says nothing of a report that changes nothing, so the bridge asks for that subject's state. A state that starts afresh after a branch may have an older value, and that does not end a later alarm.

A position that seems an hour old has either waited or has a slow clock. Hiding both would hide that crew for good. Two in a row that seem equally late show the clock.

## Loops

A client that sends back all that it gets must cause no report. What `cot-out` makes has a uid that it knows, and the post's events are compared with the picture.
Such a client also sends back the refusal, so an echo of chat is only counted. An emergency with the post's uid is always sent: `cot-in` may have heard it on a group, and the second round has a crew's uid.

## Trials

Seven real nodes on a busy machine, with four scripted clients. Each run had 780 events and three orders. Two nodes and three bridges were killed, and so was the post, which then took its role back from the spare.
In three runs of three, every client ended with the right picture, each message was in the stream once, and every order was acknowledged by all four.
The bridges were killed after 1.5 s of quiet. CoT has no acknowledgement, so a kill loses what is in the socket, and up to half a second of what waits for a dead node.

| One run | Time |
| --- | --- |
| An SOS, from one client to another | Median 0.05 s and worst 0.12 s, of 20 |
| An SOS behind 3,000 markers | 0.36 s |
| Those markers, which the node syncs one at a time | 43 s |
| 40,000 GeoJSON points, from the first published to the last shown | 7.9 s, in 175 MB |

## Edge cases

- An older alert or order is sent only once the tablet has read all that could have ended it. If it cannot, `tidecast` quotes it in chat after up to 90 s, and says that it may have ended.
- Orders come as they were given. A new one waits up to 5 s for earlier ones, and `tidecast` says so if one of those then comes below it.
- Attachments, videos, geofences, plugins' details and chat receipts are not passed on. Chat in a user's own group arrives in All Chat Rooms. Two clients on one tablet do not see each other.
- A message to Command post goes to ATAK on the post and its spares, and to every map.

- Besides the dispatcher's screen, publishing `{"type":"Feature","id":"crews/NAME/UID","geometry":null}` at the post removes a crew's marker. In `NAME`, a dot is `%2E`, a slash `%2F` and `%` is `%25`.

| From ATAK | Urgent | Subject, under `crews/NAME/` |
| --- | --- | --- |
| Its own position, at most every 2 s on a small site and every 20 s on a large one | No | `position` |
| An emergency alert, or its cancellation | Yes, except for a repeat within two minutes | `cot/UID`, with `/alert` unless the uid ends in `-9-1-1` |
| Chat. A message to a team is one report, though ATAK sends a copy for each member. | Yes | None |
| A marker, route or drawing, or its deletion | No | `cot/UID`, with `/to/` and the names of any addressees |
