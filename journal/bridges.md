# Bridges that keep no file

Partly replaced: the bridges that publish now [keep a spool](a-spool-for-the-bridges.md), and `cot-out`'s readers and rules are in
[what ATAK needs](what-atak-needs.md). That the broker is the queue, and that `cot-out` keeps no file, still hold.

Each bridge could have kept state of its own. None does, so there is nothing to lose, migrate or move to a spare post.

## MQTT: repeats, and never a loss

The broker is the queue: a lasting session, QoS 1, and an acknowledgement only after acceptance. A kill between the two repeats
what was in flight: 22 readings in one run at 150 a second, and at most the window of 512.

An idempotency key made of the packet id and the payload would remove those repeats, and was rejected. Packet ids wrap at 65,535, and a gauge
often sends the same value, so a new reading would be taken for an old one and dropped. QoS 2 needs the ids saved with each acceptance, which is a file.

Telling the broker a largest packet makes it drop larger ones without a word, so the bridge takes them, and says that it left them out.
The client id follows from the topics. With one fixed id, a removed topic would go on arriving, and two bridges would take each other's messages.

## CoT out: the log is the state

A client wants the latest event for each uid, and a tablet may hold days of log. Reading from the start shows old positions first, and
live ones last. So there are three readers: from the latest, from the node's last update up to there, and backwards through the history in
steps that are applied in reverse. Events are compared by place, so the order does not matter. An expired event stays as a marker, or an older one
with a later stale time would come back. The cost is that each start reads the whole log once, behind the live stream.

The first version missed a branch. Started on a stranded tablet with nothing new, it held only `latest` and a bare number, and neither notices a
branch, so the new post's events under the same numbers were never read. It now reads the last update again, to get a whole cursor.

## What the other library showed

Our own events all passed. The first ones from node-cot were all refused: it writes `<` in a callsign as it is, which is not XML. Dropping
a unit for its name is the worse fault, so bare markup in an attribute is escaped, and only after strict parsing has failed.
