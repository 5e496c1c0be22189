# The simulator left out a pause that outlasted the load
- State: fixed
- Kind: wrong
- Case: field/sim-calls-an-endless-pause-zero
- Found by: a tester (a model)
- Test: `TestAPauseThatOutlastsTheLoadIsCounted`

With the post off for the last 80 s, `pause_s` was 0.1. Only gaps that ended in an acceptance during the load were counted.

A gap now counts up to the load's end, whether or not anything is accepted afterwards. It cost nothing.
