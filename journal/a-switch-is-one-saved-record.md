# A switch of topics is one saved record

**Decision.** While the old and the new subscriptions are both in force, the record alone says whose copies count. It changes once, after the bridge has read all that is in doubt.

## The problem

MQTT has no request that makes one subscription and ends another. So either a reading can fall between them, or it can have two copies. Pairing those in one connection's memory
[failed at a kill, and for equal readings](bugs/switch-that-is-cut-short-repeats.md).

## What holds now

A *try* gives the subscriptions new identifiers in three rounds, the giver before the taker. Only the giver's copies of the first round may or may not have a twin. The bridge holds
the try's copies until the broker has sent them all. If the counts say which have twins, it saves that the try is won, and ends the old subscriptions.
Under every other try the old ones count. So a try can be dropped or cut short anywhere, and a copy's identifier and the record decide it, for any bridge.

A flood of equal readings may leave a try unclear. The bridge then tries again, and publishes every topic meanwhile. If the flood never pauses, the old subscriptions stay, and a topic that was made urgent stays in the broker's ordinary queue.

## Options

| Option | Outcome |
| --- | --- |
| End the old subscription first | No second copy, but it loses what comes between. |
| Pair the copies in memory | In 500 modelled switches, 737 repeats when they were cut short, and 267 with equal readings. |
| Both filters in one request, the old one at QoS 0 | It cannot span two queues, MQTT does not make it one step, and it cannot tell readings at QoS 0. Reasoned only. |
| Never end an old subscription | Removed topics would be kept, and no topic could become urgent. Reasoned only. |
| Try until a round trip is quiet | A busy topic would never switch. Reasoned only. |
| Try, and save the twins with the verdict | Chosen: 0 and 0. |

**Cost.** Two more saves of the record, and about 400 lines. A second change now waits for any switch, as it did for a move. A switch ends only once the backlog has been read.

## Wrong guesses

- That no pairing would be left. A mosquitto that has restarted keeps only the first match's copy, which may be the one that does not count. So after a switch that was cut short, such a copy counts unless its twin follows it.
- That the record needs no fence. A bridge could win a try just as another takes over, and each would leave out one of two copies. So the verdict is written over the session's own connection, and a bridge that
  finds an open try takes the session before it trusts the record. `TestASuccessorHonoursATryThatIsWonAsItTakesOver` fails without the second of those.
