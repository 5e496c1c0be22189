# A cancellation with no `cancel` attribute left its alarm in ATAK
- State: fixed
- Kind: wrong
- Case: `brokers/cancelled-alarm-stays-in-atak`
- Found by: a tester (a model)
- Test: `TestEveryFormOfAlarmAndEndReachesATAKAsWhatItIs`

**How it showed.** A `b-a-o-can` whose emergency had only a type ended the call everywhere but in ATAK, which heeds only `cancel="true"`.

**Cause.** `cot-out` mended the post's alarms for ATAK, and passed its cancellations on as they came.

**Fix.** `Event.Listable` mends a cancellation too, in place, so its remarks and name stay.
