# A map that says what it knows

This builds on [a map that takes updates in any order](a-map-in-any-order.md).

## Newest first

A late map jumped to the live stream, and read the gap from its oldest end. Behind 400 packets a second, 799 of 800
units stood in old places for 70 s, and a closed call stayed for five minutes.

| Option | Result |
| --- | --- |
| Show nothing from the gap until all of it is read | Right, but the map is nearly empty for minutes. |
| Give the API a reader that goes backwards | A second kind of reader in every node, for one client |
| Read the gap in steps of 1,000, from its newest end | Chosen. It needs nothing new, since order does not matter to the map. |

A removal is then read before what it removes, so a closed call never appears. The step is about one position for each
unit of a large site. A step that waits is not abandoned for an older one, because the node fetches first what a reader waits for.

That was not enough. The test still caught about 30 of the oldest updates on the screen: the live reader starts at its
cursor, and had applied them before the map decided to jump. It now asks for the node's status when the first update
comes, and applies nothing if it is about to jump. What a map held before a gap opened is faded until the gap is read.

The whole was tried on real processes: 32,000 positions of about 900 bytes that hardly compress, 20 more a second, and
a new tablet behind a loopback relay of 400 datagrams a second. These are single runs on a busy machine. The second
includes the node's own change, to fetch history from its newest end.

| | Oldest first | Newest first |
| --- | --- | --- |
| All 800 units in their latest places | 77.7 s | 11.7 s |
| A closed call on the screen | From 1 s to 71 s | Never |
| The first day's road | 1.2 s | 56.7 s |

The road is the price. Publishing the roads again now and then would bring them sooner.

## Events that have no place

Every Cursor on Target event has a point. In ATAK's source, a chat message has its sender's or 0, 0, and a route's
corners are in its links. A delete removes a marker only with `__forcedelete`, and otherwise marks it stale. An alarm is
ended by an event with the same uid.

A lost fix or a disconnect must leave a crew at its last place, since that is the crew that others will look for.
Editing the stored feature would make the result depend on the order of reading. So the doubt is kept beside the feature,
with its own place in the stream, and shows only while it is the later of the two.

Dropping 0, 0 does not cure the zoom, because swapped coordinates do the same harm. The view leaves out what is both
50 km from the middle and eight times as far as three quarters of the features, and names it. Either rule alone would
cut off a real outpost: the first on a wide site, and the second on a tight one.

## Urgent updates

Dismissals are kept by the map's program, with its cursor. In the browser's storage they would be lost with a private
window, and every old order would come back. An alarm repeats until it is cancelled, so it is keyed by its uid, and stays dismissed
until its words change. A new alert pushes the list down, perhaps under a finger, so it cannot be dismissed in its first second.
