# Three trials miss `rate` or `delay`, and are not traced
- State: open
- Kind: promise
- Case: its test
- Found by: the campaign
- Test: `test/open/links/three-trials-are-slow.py`

| seed | what the checker says |
| --- | --- |
| 2305843009309694146 | A crowd got 36% of what is due. That is [mended](crowd-is-fed-by-its-slow-way-in.md). |
| 2305843009308696138 | A crowd misses `rate`. It got 68% when it was found, and gets 81%. It trickles at about 55 a second, of a cut of 66. |
| 4611686018523388797 | The p99 delay was 5.8 s. It is 4.8 s with today's timing. |

**[The ideal scheme](../the-ideal-scheme.md#not-computed)** has no figure here, since its model leaves out faults and shared channels.
