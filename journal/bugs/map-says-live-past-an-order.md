# Under `--min-rate` the map jumped over orders, and said "Live"
- State: fixed
- Kind: wrong
- Case: its test
- Found by: an independent tester (a model)
- Test: `TestAMapThatIsFarBehindShowsEveryOrderOnceAndIsNotLiveBefore` in `internal/api/livemap`, `TestATabletThatIsFarBehindShowsEveryOrderOnce` in `internal/api/bridge/cotout`

**Cause.** "Live" meant that the map had the newest update. After a jump that was true, whatever lay in the gap.

**Fix.** The map and `cot-out` each have two urgent readers: one of all orders, and one from the latest, so that a new order does not wait behind days of old ones.
The map's time of being current moves on only while the first has caught up.

Real nodes, behind 40 packets/s under a stream of 300, with an order every 2 s. One run of each, on a busy machine:

| | before | after |
| --- | --- | --- |
| Orders on the map, of 30 | 5 | 30, the slowest in 1.4 s |
| Orders at a TAK client | 0 | 30, once each, the slowest in 1.9 s |
| Looks that found "Live" with an order 5 s overdue | 133 of 707 | 0 of 705 |

**Cost.** Two more readers for each program.
