# What ATAK needs

**Decision.** The CoT bridges follow what ATAK's source does with an event, and not what the format's description suggests. No real ATAK was run.
The source read is `deptofdefense/AndroidTacticalAssaultKit-CIV`.

## The problem

Our tests passed with a lenient library as the client. Read against ATAK's source, several things that we sent would be dropped or shown wrongly,
with no error anywhere.

| ATAK | Where | So the bridge |
| --- | --- | --- |
| Drops an event with no `how`, `time`, `start`, `hae`, `ce` or `le`, or that libxml2 refuses | `cotmessage.cpp` | Fills those in, and mends repeated or unspaced attributes |
| Reads a time's digits by position, as UTC | `CoordinatedTime.java` | Writes any other form as UTC with a `Z` |
| Cuts its stream at the bytes `</event>` | `streamingsocketmanagement.cpp` | Ends each event with exactly those |
| Deletes only with `__forcedelete`, and otherwise greys a unit out. It heeds the first `link`, which needs a `relation` and a `type` | `CotDeleteImporter.java` | Keeps the two apart, and completes the link |
| Shows a marker as fresh for 1.5 times its life, counted from its arrival | `MarkerImporter.java` | Holds back a position that expired while the tablet was cut off |
| Never lets an archived marker go stale | `CotMapAdapter.java` | Serves those whatever their stale time |
| Gives an alarm a life of 10 s | `EmergencyManager.java` | Serves it until it is cancelled, for up to a day |
| Leaves it to the server to route by `marti/dest` | `cotmessage.cpp` | Learns each client's uid and callsign from its own position, and routes by them |
| Starts at its highest protocol version on a multicast group, which is protobuf | `contactmanager.cpp` | Turns such datagrams into XML |

The last row was a surprise. Joining the group, which was the reported fault, would by itself have given only notices that datagrams were not XML.

## Mend, refuse, or write anew

Refusing a slightly wrong event loses a unit for a detail that nobody in the field can fix. Writing every event anew is the simplest way to be well formed, but
changes the bytes of sound ones, which readers may compare. So only a tag that needs it is rewritten. A fuzz test checks that a mended event
needs no more mending. Both bridges mend, since events are also published over HTTP.

An event that was cut short used to take the next with it, as the stream was cut only at end tags. When a piece does not parse, the bridge now tries
again from the last `<event` in it. The test cuts an event at every byte.

## A picture that ends up right

The bridge cannot know what a client holds: ATAK keeps markers across restarts, and the bridge keeps no file. Remembering each client would fail on
just those restarts. So every client is sent what makes any earlier state right: the events that stand, every delete and cancel, and a withdrawal
where the latest event has expired but an earlier one would still show. Deletes cost only loopback traffic, and are bounded with the rest of the picture.

Whether an event is live is decided by the node's own staleness, not by a clock. So a tablet with a wrong clock still shows all that arrives while it
is current, and the clock matters only for what arrives late.

When the node has fallen behind, the bridge starts a new reader at the latest update, and reads the gap from the newest back. The first design left the old
reader running through the gap. An in-order reader competes with the live picture for the tablet's links, so it is now stopped. Its last cursor is
used for the gap's oldest step, so that a branch is still noticed.

## A full bridge

Blocking a sender loses nothing on TCP, but leaves its pings unanswered and its next emergency unread, and does nothing for datagrams or for
senders that write and hang up. So `cot-in` always reads. Past 128 MiB it drops and counts ordinary events, and keeps as much again for urgent ones.

## The SOS that went nowhere

ATAK shows an alert as raised whether or not anything received it. The mesh is one way, so the only honest answer is to say so, in the one place that ATAK
shows text from a server unasked: a chat message to all rooms.

## Edge cases

- ATAK silently drops events that are slightly wrong, so the bridge mends them. It converts protobuf to XML, text to UTF-8 and times to UTC, fills in missing fields, and escapes a bare `&` or `<`.
- `cot-in` also adds the time at which it read the event, as in `<!--arrived 2030-01-31T09:00:02.118Z--></event>`.
- A uid has a position, an alarm and a breach of a geofence, for each list of addressees, and none replaces another. A cancellation ends the alarm and the breach, and a deletion ends all three, for those whom it is addressed to.
- The network can let a sender's new connection pass its old one. So for 16 minutes an alert is ended by nothing that is timed no later and comes from the same address, over another connection that may have been opened first.
- Such a cancellation or deletion is published with no subject, and with `<!--belated TIME-->` as its last comment. ATAK and the map are not shown it, and the bridge says `kept the alert of`. An alert itself is always published in full, even if it is the older.

| What is published | How ATAK shows it |
| --- | --- |
| GeoJSON, and readings that the map would draw | A marker, line or area. Features of several parts are left out, and one of over about 1,500 corners is a "rough outline". One whose next reading has no position stays, as "last known". |

| Limit | Past it |
| --- | --- |
| 32 MiB of events in `cot-out` | The rest go to a file in its `--state` folder. If that cannot be written, new routine events are left out past 192 MiB, and the crew is told. The post and each crew still keep a share. |
