# One judge decides what the screens show

## The problem

Testers found about thirty wrong answers on the map and in ATAK, most in plain use. The node's state, the map and `cot-out` each replaced, removed and expired things by rules of their own.
The map also held an SOS twice, as a mark and as an alert, and only the mark heard of its end. The screens used the state only for what it had, and never for what it lacked.
A removal named a slot, such as a crew's `sos`, and hit whatever was there.

## The options

| Option | Against it |
| --- | --- |
| Show only the state | Orders with no subject, a topic's many features and a silent unit's last place are not in it. A slow tablet's state is never exact, and an order must not wait for it. |
| One shared store of things, which both programs draw | The map must save 50,000 features and give them to a page in steps. ATAK needs each event byte for byte, for each list of addressees. Little would be shared but the bugs of a rewrite. This was not built. |
| Each screen stores, and one judge decides | Each screen must still ask again when told to, so both need the same test. |

The third was built, as `internal/api/standing`. A screen keeps each thing with its update's `Mark` and `Tenure`, and asks for its `Fate`. The judge has the order of two updates, the post's clock,
the state, each crew's latest reports and its calls for help. It replaced two watchers of the crews, two sets of rules for subjects, two bounds on forgotten removals, and every comparison of terms.

- **An exact state ends what it lacks.** The judge watches the whole state, and keeps a number and a name for each of the post's subjects.
- **An ending names what it ends.** Its subject is `ended/` and an update's name, so it is in the state, and no split can turn it on a later SOS.
- **While the node is current, only the post's packets move the clock.** An expiry is undone only if the state still has the thing.
- **An urgent report is shown before the state has it.** Where the stream and the crew's clock disagree, it is believed only if it calls for help.

## What the property test found

`screentest.Play` gives both programs random shifts, in any order, with branches, restarts, late reports and clocks that jump by an hour. The state is a plain model, and not a node's.
It found two faults in the first draft, in its first six seeds. A reset of the state forgot which early reports were still to be settled. And `cot-out` kept a stranded report in place of the state's
until both clocks said otherwise, which with a slow spare was for good. A stranded event now lies beside the stream's, and goes when its copy comes. The map then passed 3,000 seeds, and `cot-out` 1,000.

It missed the worst fault of the draft, which a test in the browser found: a cancellation's own subject is not in the state, so "CANCELLED" ended as soon as it came.
Real nodes under faults found another: an order that came again after a split was to be acknowledged again, but nothing woke the loop that does so.

Its shifts had only subjects, and a tester then found six faults in things that go by ids. `screentest.PlayDevices` adds topics' collections, readings with no place, crews' markers, and trackers that raise alarms under their own uids.
It fails if any of those six fixes is undone. It has restarts and any order of reading, but no branches.

## The cost

Each program now decodes every change of the state as JSON, beside the stream, and reads all of the state at each start. That was not measured. Each ending stays in the state, at about 250 bytes.
The map's file has format 6, and now has the crews' positions too, within the same limit of 50 KB a second.
