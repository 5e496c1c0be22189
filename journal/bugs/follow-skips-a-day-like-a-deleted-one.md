# Follow skips a day like a deleted one
- State: open
- Kind: loss
- Case: `clients2/follow-skips-a-day-like-a-deleted-one`
- Found by: an independent tester (a model)
- Test: `test/open/clients2/follow-skips-a-day-like-a-deleted-one.py`

**How it shows.** It takes plain use. The tester saw this: With a time of day in each line and a saved position, a dry day that passed during a stop was left out whole (24 lines), with no remark, since a deleted day had the same text. Not `equal-lines-pass-for-published-ones`: this file is newly born and follows the last known one in its series. 89f110f passes.

**Cause.** As the tester read the code: logtail/claim.go `isToldByText` lets a file that is Gone and Closed claim any stranger that begins with its text, with no check of order. Nine different lines make a text "telling".

It has no fix yet.
