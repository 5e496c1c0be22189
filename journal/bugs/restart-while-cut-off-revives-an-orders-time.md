# A restart out of reach gave an order its time again
- State: fixed
- Kind: wrong
- Case: `tablet/restart-while-cut-off-revives-an-orders-time`
- Found by: a tester
- Test: `TestARestartGivesAnOrderNoMoreTime` in `internal/api/livemap`

The post's time was saved only with an update. It is now saved on exit, and every 10 s while something is yet to expire. It also counts the tablet's sleep, which no test has tried. The time for which the program is stopped is still not counted, since the tablet's time of day could end an order early.
