# The test of three hops failed when a position was replaced, as the manual says that it is
- State: fixed
- Kind: promise
- Case: its test
- Found by: review
- Test: `TestReadingsAndEventsCrossThreeHopsToTheMapAndATAKClient` in `test/system/bridges`

**How it showed.** On a busy machine it said that event 906 came before 886. Nothing was out of order: 886 never came, and `cot-in` had said that it replaced a waiting position.

**Cause.** The test wanted every position, though one that has waited a second gives way to the unit's next. It also judged all boats as soon as one had its last.

**Fix.** The load is the same. Each unit's events must rise, each unit's last must come, and exactly as many may be missing as the bridges say that they replaced.

**Cost.** None.
