# Follow repeats a day when a quiet one expires
- State: open
- Kind: wrong
- Case: `clients2/follow-repeats-a-day-when-a-quiet-one-expires`
- Found by: an independent tester (a model)
- Test: `test/open/clients2/follow-repeats-a-day-when-a-quiet-one-expires.py`

**How it shows.** It takes plain use. The tester saw this: With a dated heading (or, with `long`, one of 12 lines), the rotation that deletes a quiet day's file has all 50 readings of the newest day published again. No stop is needed if the compressed file gets a new time. With `logrotate`, its `compress` does the same over a stop. 89f110f passes all three.

**Cause.** As the tester read the code: logtail/claim.go `matchByText`: the deleted file, which is only a heading, counts as telling, and claims the log's compressed copy before the log can.

It has no fix yet.
