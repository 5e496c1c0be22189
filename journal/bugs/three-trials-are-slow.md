# Three trials miss `rate` or `delay`, and are not traced
- State: open
- Kind: promise
- Case: its test
- Found by: the campaign
- Test: `test/open/links/three-trials-are-slow.py`

| seed | what the checker says |
| --- | --- |
| 2305843009309694146 | A crowd gets 36% of what is due. |
| 2305843009308696138 | A crowd misses `rate`. It got 68% when it was found. |
| 4611686018523388797 | The p99 delay is 5.8 s. |
