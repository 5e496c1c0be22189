# Positions that a bridge had kept through an outage reached ATAK as fresh
- State: fixed
- Kind: wrong
- Case: `bridges/stale-positions-sent-after-outage`
- Found by: an independent tester (a model)
- Test: `TestOnlyWhatComesStraightFromItsSenderIsLive` in `internal/api/bridge/cotout`

Ten positions with a life of 5 s were sent 20 s after their stale time. `cot-out` sends a live event whatever its stale time, so that a wrong clock hides nobody. It took for live all that reached a current node.

An event is no longer live if it waited longer than its own life. The wait is from `cot-in`'s stamp to the update's time, and the life is from the event's `time` to its `stale`, so neither compares a sender's clock with a tablet's.
Such an event is still sent if it stands by the tablet's clock. A unit whose clock is slow can now be missed for the length of an overload.
