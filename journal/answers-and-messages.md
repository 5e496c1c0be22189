# Answers and plain messages

**Problem.** `publish 'bridge 4 is out'` and a PDF appeared on no crew's screen, and a crew in trouble never learned that a person had seen its call.
Only the chosen designs were built. The others lost on reasoning, and have no numbers.

## How a call is answered

| Option | Why not, or why |
| --- | --- |
| The post's own acknowledgement of the report | It stays at the post, has no time, and is given by a tap that only means "be quiet". |
| A routine update in the state | A tablet that is behind gets it late, ATAK needs new code, and nobody learns whether the crew has read it. |
| **An order to the caller, under `seen/` and the report's name** | Chosen. It is urgent, rings on the map and in ATAK, has receipts, and reaches a late tablet from the state. The picture files it under the call's own key. |

It names one report and not a crew, so a mark can never cover a later SOS with worse news. The cost is a mark for each press, and that answers take places among the latest 16 orders.
A thief's mark is void, and the call rings again. An answer is never for a team, since one may have the caller's name.

The alert must work with no screen open, which is when it is needed. The first plan was to read the state at each scrape. That fails for a beacon, whose routine repeats take the subject under other names, and for an SOS in plain words, which has no subject.
So the post keeps a small picture of its urgent updates, which it reads only when somebody asks. A second reader (a model) upheld the ported tests of chat, and found that this passed over a hole in the log in silence. The list now says that it is partial.

An independent tester (a model) found that `sos seen N` answered another crew after a branch had reused the number, so it takes the crew too. A cancelled mark no longer counts.
Urgent text that says neither "SOS" nor "Mayday" rings only until it is silenced. Taking all urgent text for a call would make every old radio check ring each minute.

### One definition of a call

The page, the ringing and the post's list each had their own test of a call, and [they differed](bugs/some-calls-never-ring-again.md). All now ask `Picture.Calls`. These options were reasoned, and not measured.

| How the post finds a routine call | Why not, or why |
| --- | --- |
| Read the whole log | After each takeover the list would be partial for minutes, and a post that has shed history would fetch it over the radio. |
| Read only its recent part | An older call would be on the screen and not in the list, in silence. |
| The tablet's node makes it urgent | That misses tablets of earlier releases, and alarms in forms that the node cannot read. A retry across an upgrade would be a second report. |
| **The post marks it as an end** | Chosen. Skips already lead to those, and an earlier release's log is sifted. The post only looks for five words in a report's first 4 KiB, and a routine report that has none is a call nowhere. Marks and `devices/` are ends too. |

| What a tracker's mark is named by | Why not, or why |
| --- | --- |
| The update | A beacon's next repeat, 10 s later, would be unseen. |
| The uid, its words and its last cancellation | A tracker that never cancels would be marked for ever. |
| The start of its spell of repeats | That depends on the order of reading, unless the picture keeps every repeat. |
| **The uid, words and last cancellation, and a stretch of five minutes** | Chosen. The mark covers that stretch and the next. So it covers no alarm after ten minutes of silence, and the price is that a beacon which goes on must be marked again. |

Such a mark is routine, since an order for nobody would ring on the maps of earlier releases.

## Which updates are messages

| Option | Why not, or why |
| --- | --- |
| Only those with no subject | The manual says to give everything a subject, and `--follow` feeds have none. |
| By publisher, taking a long series for a feed | Readers are not told the publisher, and a script that publishes each reading by itself looks like a person. |
| By the skeleton of words and figures | "bridge 4 is out" and "reading 17 ok" are then one pattern, and the feed pushes the bridge out. |
| **By the words without the figures** | Chosen. Eight of a pattern are shown as one entry at the end. |

They lie on 64 shelves of 64, and a full shelf drops the oldest of its commonest pattern. In a test, four messages outlast 3,000 readings of five forms in either order of reading.
A feed whose every line has new words is not recognised. Nor is one with many stations' names, until each has come eight times.

Chat no longer rings on the map, unless it begins with "SOS". A crew's urgent text still does, since `send --urgent 'Man overboard'` is an alarm. The runbook's radio check is routine instead.

A link cannot carry the page's key, and on Android it must go to another app. So each file's link has a ticket that is good for that file and that run. Only kinds that can run no script are shown in the browser.

## Edge cases

- A feed cannot bury the messages. JSON, XML and bare figures are not listed, and once eight texts differ only in their figures, they become one entry at the end of the list.

| Limit | Past it |
| --- | --- |
| About 4,000 of the post's texts and files, and 64 of one pattern | The oldest of the commonest pattern leave the list. |
