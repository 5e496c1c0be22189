# One MQTT bridge, one spool, and no notes

## The problem

The MQTT bridge had grown to 5,945 lines, and eight of its bugs were open. They had two causes.

- An MQTT queue has no names, yet the post's and the spare's bridges took turns reading one. So each wrote [its offers](handing-offers-over.md) at the broker, or
  [witnesses](a-witness-names-the-offer.md) where that was forbidden, and searched the stream for the other's marks.
- A change of topics [swapped subscriptions](a-switch-is-one-saved-record.md), which MQTT cannot do at one moment.

## The design

It is in `internal/api/bridge/mqtt`. Three rules replace all of the above.

1. **One bridge reads a broker, and follows the post.** A takeover is then a retry under the outbox's own counters. Nothing is kept at the broker but [a claim](whose-session-it-is.md).
2. **A reading is saved with its packet id and hash before it is confirmed.** A broker on the same machine [may be answered](when-a-reading-is-confirmed.md) once the spool is synced. Any other is answered once the mesh has
   accepted the reading, so that nothing depends on one disk. A delivery is left out only where it *must* be a remembered one. Where it merely may be, it is published with `"may_repeat":true`.
3. **A change of topics gives no reading another owner.** Filters and routes grow only at their ends, and each subscription identifier keeps its meaning in the folder. So it does not matter where a change is cut short.

A delivery must be a remembered one if it has DUP, the same id and the same hash, and:

| Condition | What it rules out |
| --- | --- |
| No connection has been tried in between | A broker goes back to a save, gives the id to an equal reading, and sends that into a connection which is lost. A *bookmark* in the spool says before each attempt that one is being made. |
| It was never confirmed, or has QoS 2, or the broker has been seen to count its ids | A broker uses a freed id at once. Two trial messages show that it counts, or else the readings do. |
| No write has failed since the bookmark | The spool remembers ids that have since come round. A failed write removes an empty file, without which no bookmark counts and all that waits is marked. Even a full disk allows that. For one that is read-only, [the broker keeps a flag](bugs/read-only-bridge-may-lose-equal-readings.md). |

## Options

### Urgent topics

An order must not wait behind a broker's backlog, so it needs a client id of its own. But a topic that becomes urgent must then change clients, and [no such change is exact](bugs/mqtt-bridge-stalls.md) in a flood of equal readings.

| Option | Result |
| --- | --- |
| One session | An order behind 100,000 readings takes 5 to 6 s, in a prototype. |
| The ordinary session has everything, and the urgent one only lets a copy go early | Not built. It is exact, but a stale credit for "open" lets a later "close" pass it, and a lost folder replays old orders. |
| Swap, and mark the copies of that moment | Not built. It repeats readings at each change, and for as long as a kill leaves it half made. |
| **Move a topic only by a try that no reading disturbs** | Exact. The order takes 0.21 to 0.57 s from the bridge's start, in four runs on a busy machine. |

A try gives every subscription new identifiers that mean what the old ones did. If all queues then drain and no reading of a moving topic has come, one saved record gives those identifiers new meanings. A try that is lost has changed nothing,
so nothing is held back meanwhile, and a flood only leaves the topic where it was. The same step drains a removed topic before it is unsubscribed.

### Others

| Option | Why not |
| --- | --- |
| Be the broker | It would own logins, TLS and other subscribers, and each restart would cut off every sensor. |
| A plain session at QoS 1 | A prototype repeated 373 readings in 40 kills, and 3,274 in 12 restarts of the broker. |
| Confirm from the spool at any broker, and refuse to run on a post | It needs a flag to override, and readings would die with one disk. |
| Packet ids as names | They come round and go back, so equal readings would be lost. |

## What each rule gains

The model has a broker that keeps sessions in each way that MQTT allows, and numbers readings where the bridge cannot see it. These are 60 stories of each of its eight kinds, with one rule taken out. With all of them nothing is lost.

| Without | Result |
| --- | --- |
| Remembering deliveries | 116 stories repeat readings |
| The doubt after a lost connection | 7 readings lost |
| Seeing that the broker counts | 26 lost |
| The file that a failed write removes | 2 lost, both in the test that is written for it |
| Waiting for acceptance when the disk fails | 61 lost |
| Losing a try to a reading | 575 lost, and 29 stories with repeats |
| Marking what follows packet ids that go back | 44 stories with unmarked repeats |
| Widening a filter that would hide an older one | No story showed it. A test of its own loses 1. |

With 600 stories of each kind, kills and clean restarts gave 197,982 readings and changes of topics 234,594, with no repeat and no mark. Breaks in a row repeated 3,926 of 116,013, all marked.

With real mosquitto, ten new seeds of `test/restaged/load_mqtt.py` with all its faults lost none of 110,408 readings. Four ran on 2.0.11, and six on 2.0.20. One of those, 7307, repeated five, after kills with a full disk.
The old bridge had its notes for that. So the folder now keeps 4 MiB in reserve, which it frees when a write fails, and spools are small while the disk is nearly full, so that the room comes back. That seed then passed.
Four more seeds, in which the bridge stays down with the post's machine, were exact on 39,320 readings. A tester's load of both bridges passed four new seeds as it was.

A tester (a model) saw no loss, disorder or unmarked repeat in 18 runs of 70 s with every kind of fault, nor in 280,000 equal readings through 28 kills. One of its seven upgrades repeated 319 readings, marked: see [the trace](whose-session-it-is.md#two-traces).
With a broker on another machine and a backlog, 14 kills in quick succession repeated 15,981 of 144,000, marked. A kill before the broker has sent everything again puts all that is remembered in doubt, since the spool has one flag for it. A flag for each delivery would repeat fewer.

## Wrong guesses

- **750 lines.** The prototype had 306, with one session and no lease, strays, refusals or end. The package has 2,950, with its converter and the parts that were kept.
- **A filter that was never granted can be dropped from the plan.** It may be in force all the same, and then two filters own a topic. It now stays, and is only not asked for.
- **A marked copy can take the place of the delivery that it doubts.** The spool's order was then not the broker's, and later repeats went unmarked.
- **A gap in the packet ids shows another folder's bridge.** mosquitto leaves gaps of its own, and 2% of stories had false marks.
- **An idle moment will show that the broker counts.** With a slow disk there is none. A delivery that comes while no confirmation is on its way shows it too.
- **One outbox can take both QoS 0 and QoS 1 as it is.** It began a new series whenever the session changed, and carried 70 messages a second. Only a test with real mosquitto saw that.

## What users pay

- A site with a bridge on both the post and the spare must change to one. Two still work, but a takeover between them repeats readings, marked, and may reorder them.
- Two breaks in a row, the second before the broker has sent everything again, repeat the rest, marked. The old bridge's notes covered that.
- A folder has one session, so a topic that is replaced is no longer kept for seven days, and two bridges in one folder each need a `--session`.
- A filter that is narrowed stays subscribed, and the bridge drops what it no longer wants. `--end-session` clears that.
- Where the bridge may send no trial message, dropped readings are told of only when another follows them.

## What is left open

- A try trusts that a copy with a new identifier follows all the older ones. mosquitto keeps that order across topics, which MQTT does not promise. At another broker a reading could be lost in the milliseconds in which a topic stops being urgent.
- A broker that drops over 32,767 messages at once brings its ids round early. A kill in just that batch could take an equal reading for a repeat.
- The third release's database is known only by its `--broker`, so it must be opened once under the old address.

## The outbox past its memory

A broker on the same machine now empties into the spool, where 500,000 messages last 28 minutes at 300 a second. So past its memory an outbox saves routine messages and forgets them, and reads their spools again as the mesh catches up.
With the post down it took 1,000,000 readings, was killed, and gave each once and in order. On a busy machine it took 20 s to start again, and its memory peaked at 900 MB, since [it counted too little](whose-session-it-is.md#two-traces).
The first version let an urgent message pass those of its own subject, and the outbox's kill test caught that. Now it calls for them. To shelve the urgent one too would have kept the order, but held a tracker's SOS behind the whole backlog.

## The tests

These are the ports in `test/system/bridges`. The other MQTT tests ran on either bridge as they were. *Near and far* runs a test with the broker on the bridge's machine, and on another. It fails at any mark.

| Old test | Port | What differs |
| --- | --- | --- |
| `EveryReadingComesOnceAndInOrderThroughATakeover…` | `OneBridgeGivesEveryReading…` | One bridge; near and far |
| `ASparesBridgeTakesOverWhenItIsPromoted` | `TheBridgeTurnsToASpareThatIsPromoted` | The same |
| `AReadingThatBothSidesOfASplitPublish…`, `WithNoNotesATakeoverInASplit…`, `WhatABridgePublishesWithoutItsBroker…` | `WhatOneBridgeOffersOnBothSidesOfASplitComesOnce` | The same |
| `ABridgeThatHasLostItsSessionAcrossASplit…` | `WhatACutOffPostHadYetToAccept…` | The same |
| `TheBridgeOfAReplacedPostThatStillAccepts…` | `TheBridgeLeavesAReplacedPost…` | The same |
| `ASparesBridgeLeavesTheSessionAlone…` | `ASecondBridgeLeavesTheSessionAlone…` | It waits out a lease, in place of a message. |
| `ATakeoverRepeatsNothingThatWasOnItsWay`, `AReadingWhoseBrokerWasNotTold…`, `ATakeoverAtABrokerThatAllowsNoNotes…` | `AKillRepeatsNothingThatWasOnItsWay` | The folder is kept; equal readings |
| `ATakeoverBehindASlowLink…` | `AKillBehindASlowLink…` | The folder is kept. |
| `ASuccessorPublishesNoReadingThatWasOnItsWay` | `TheNextRunTellsEqualReadings…` | The same |
| `AReadingThatNoPostHadIsNotTaken…` | `TheNextRunTakesNoReading…` | The same |
| `TheBarrierStandsForABridgeThatTakesOver` | `ATopicThatMovesKeepsItsOrderForTheNextRun` | The same |
| All of those, with the folder lost | `WhatALostFolderMayHavePublishedComesAgainMarked` | **Weaker:** it wants the repeats, marked. |
| `SavedReadingsThatAnotherBridgeHasPublished…` | `WhatAnOvertakenBridgeHadSaved…` | **Weaker:** they may come again, marked. None may replace a newer one. |
| `AMessageIsAcknowledgedOnlyOnceTheMeshHasIt` | `AnotherMachinesBrokerKeepsEachReading…` | Far. For near, the model cuts the bridge's power. |
| `ASwitchThatIsLeftHalfMade…`, `ASuccessorHonoursATry…` | `AChangeThatIsLeftHalfMade…` | It is cut at each request; the folder is kept. |
| `AReadingInTheMiddleOfASwitch…` | `AReadingAtEachStepOfAChange…`, `EachChangeOfTopicsIsExact…` | At each step, and in a flood |
| `ABridgeThatEndsInAChange…` | `ABridgeThatIsKilledInAChange…` | It looks for QoS 2 in the broker's log. |
| `ASwitchIsRefusedUntilTheBrokerKeepsItsRecord`, `ABrokerThatForbidsTheNotes…` | `TopicsChangeFreely…` | No refusal |
| `ASwitchIsRefusedAtABrokerWithoutIdentifiers…` | `AnOverlappingChangeIsRefused…` | No `--session` |
| `ASharedTopicThatWasTheOnlyOne…`, `ASharedTopicIsNotReplacedInOneStartThough…` | `ASharedTopicThatWasTheOnlyOneIsReplacedInTwoStarts` | Two plain starts |
| The three that begin `WhatWaitedIsPublished` | `WhatWaitedIsPublishedWhateverTopics…` | A refusal, and then `--session`. What came meanwhile is published. A topic that was ended so is not kept. |
| `AStoppedBridgeLosesAndRepeatsNothing…` | `AnotherFoldersBridgeLeavesAStoppedOnesSessionAlone` | Nobody else reads it. |
| `BridgesWithNoTopicInCommon…` | `BridgesThatShareAFolderAndHaveASessionEach…` | A new step, `--session`. Without it the start is refused, and nothing is lost: `AStartThatMayBeASecondBridge…`. |
| `OtherTopicsAndAnotherFolderAtOnce…` | `ANewFolderWithOtherTopics…` | A refusal, and then `--session` |
| The two that begin `ANewBridgeReadsNoSession` | `ATopicMovesToAnotherBridge…` | A new step: `--end-session` |
| `BridgesAreSplitAndMerged…`, `SessionsThatHaveHadATopicAtOnce…` | `BridgesAreSplitAndMergedThroughTheirSessions` | The same |
| `TheBridgeFindsOutABrokerThatKeepsNothing…` | `TheSentryFindsOut…` | Only the sentry's copy is spoilt. |
| `WhatTheFourthReleaseLeft…` | `WhatAnEarlierReleaseLeft…` | Four releases. Its case with no folder has one. |
| A tester's load with two bridges | `test/restaged/load_mqtt.py` | One bridge, which is killed and paused with the post |

A second reader (a model) compared all 40 with their ports. It upheld those with one bridge, and found five more that were weaker than this table said. Two were then mended, and run as they were: the time of a reading after a pause, and the notice of drops.

## Stories that had no test

A reader (a model) compared each fixed bug whose test was deleted with the test that its entry named, and found 21 whose stories could still arise and had none. Each entry now names a test with real programs.
Those showed [a new loss](bugs/kill-in-a-long-backlog-loses-equal-readings.md), and that [an old one](bugs/takeover-with-no-notes-and-no-witness.md) had come back. Where a second folder takes a session over, they allow marked repeats, which the notes had prevented.

## Edge cases

| What happened | What may come twice | Marked `may_repeat` |
| --- | --- | --- |
| The broker lost power | Readings that were confirmed since its last save | Yes |
| A connection broke again before the broker had sent again all that was unconfirmed | The rest of those | Yes |
| A connection broke at a broker that uses a free packet id at once, or before the bridge had seen that it does not | The readings that were being confirmed | Yes |
| The bridge lost its folder | Readings that were on their way | Yes |
| You removed a topic that another bridge has too, or ended its session | What waited on it | Yes |
| A second bridge took the session over | What waited in the first, or was on its way | Yes. If the first's post had already been given a copy, only the second's is. |
| A connection broke after mosquitto 2.0.11 had sent over 65,535 equal readings at once | The rest of that backlog | Yes |
| The bridge stopped while its disk was full, and it had used up its reserve of 4 MiB | What waited in its folder | Yes. While a disk is read-only, the first copies are. |
| The bridge stopped while its disk was read-only | Readings that were on their way | Yes |
| The broker lost the session | The broker's retained message for each topic | Yes |

- What waited in a bridge that another has overtaken comes late. If its topic has had a newer reading, it has no subject, so the state and the screens keep the newer one.
- If two bridges on the two sides of a split reach one broker, only that of the later post reads it, while that post accepts.

| To | Do this |
| --- | --- |
| Make a topic urgent | Restart with the new flags. It goes first in the bridge at once. It also passes a backlog at the broker once the bridge says `a queue of their own`, which takes a moment with no reading on it. |
| Stop the broker from sending a wide topic that you have narrowed | Pause the sensors, run the bridge once with `--end-session`, and start it again. Until then the bridge drops what you no longer want. |

| Limit | Past it |
| --- | --- |
| A read-only disk, at a broker that allows a user one client id | Readings wait at the broker after 32,767 of them, or once the connection breaks, since the bridge could later take a new one for an old. Mend the disk, or give a new `--state` and the same `--session`. |

- If both the folder and the session's name are lost, starting the bridge once with the first topics that it ever had finds the session.
