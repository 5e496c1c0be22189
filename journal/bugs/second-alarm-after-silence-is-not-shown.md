# An alarm with a long life hid the next one for up to 70 minutes
- State: fixed
- Kind: wrong
- Case: `clients/second-alarm-after-silence-is-not-shown`
- Found by: an independent tester (a model)
- Test: `TestSilenceEndsAnAlarmHoweverLongItsLife` in `internal/api/livemap`

**How it showed.** A beacon's alarms had a life of an hour. One was dismissed. The next, 30 minutes later and 11 km away, never reached the panel.

**Cause.** [The earlier fix](new-alarm-after-deleted-one-is-not-shown.md) counted the ten minutes of silence from the end of the alarm's life.

**Fix.** They are counted from the last word, as the manual says.

**Cost.** A beacon that repeats less often than every ten minutes is shown each time.
