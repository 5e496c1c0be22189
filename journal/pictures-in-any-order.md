# Pictures in any order

The map and `cot-out` each build a picture from the stream, which they read newest first, in pieces, and again after a branch. Testers found over thirty faults in
them. Most had one cause: some part of the picture depended on the order of reading. The rule is now that the same updates give the same picture, in any order and however often they are read.

A model test holds each to that. It shuffles and repeats a stream, has a thief's branch read and then left, and shrinks the limits to a handful. The map is also killed at random.
They found three faults in the fixes or beside them, and then passed 1,500 and 3,000 seeds.

## Which of a unit's events is the latest

These were compared by reasoning, and only the last was built.

| Order by | Held cancellation | Split | A sender's clock jumps | A post's clock is put back |
| --- | --- | --- | --- | --- |
| Place in the stream | Wrong | Wrong | Right | Right |
| The sender's `time` | Right | Right | Pins that unit | Right |
| The update's `time` | Wrong | Right | Right | Pins every unit |
| Arrival at the bridge | Right | Right | Right | Pins every unit |
| **Place, unless arrival says otherwise and the sender's time does not object** | Right | Right | Right | Right |

The clocks are asked only if the later event waited a second in its bridge, or one of the two was stranded. Otherwise the stream's order is certain.
The vote gives the true order whenever no more than one of the three is wrong about a pair. If two are, it can go round in a circle, and the result then does depend on the order of reading.

The stamp is a comment before `</event>`. An attribute or an element would need a place in ATAK's schema, and a prefix would break programs that look for `<event`.
It holds the arrival alone, since a retry must have the same bytes. The wait follows from the update's own time.

## Reading around what a node lacks

A node reads only forwards, and waits in a gap. Reading backwards in fixed steps stalls once for each step of a gap: a thousand times for a million updates. Halving a stalled step takes ten stalls for each.
Reading forwards from the start finds all that is held, but shows the first day's picture first.

`backfill` hops to the end of the gap that the node's status names, and makes each look four times as long after a stall. In its test, up to three gaps of up to a million updates are crossed in under 30 s.
It falls back on halving while the status tells of another reader.

## Forgetting

Both pictures have limits, and whatever they forget can let an older update back in. One floor for all ids hid alerts. Each id now leaves a small record with a budget of its own, and past that budget they err towards showing something old.
The map can do better for removals, since it knows its gaps: it reads the stretch again in order.
