# A cancellation that rode on a tracker's position rang as a new alarm
- State: fixed
- Kind: wrong
- Case: `brokers/cancellation-on-a-position-raises-an-alarm`
- Found by: a tester (a model)
- Test: `TestEveryFormOfAlarmAndEndReachesATAKAsWhatItIs`

**How it showed.** A gateway put `<emergency cancel="true"/>` on an ordinary position. The map rang, and `sos` listed the call from then on.

**Cause.** Three tests of an event disagreed. Any type could raise an alarm by that element, but only a type `b-a-…` could end one.

**Fix.** `Event.Kind` is the one place that sorts events into alarms, breaches and ends. The other tests only compare its answer.
