# Follow drops a heading with two dates
- State: open
- Kind: loss
- Case: `clients2/follow-drops-a-heading-with-two-dates`
- Found by: an independent tester (a model)
- Test: `test/open/clients2/follow-drops-a-heading-with-two-dates.py`

**How it shows.** It takes plain use. The tester saw this: Each file opens with two dated lines and the sluice's state. While the command ran, 11 of 96 lines were left out with no remark, among them day 3's "sluice OPEN" after day 2's "sluice SHUT". 89f110f passes.

**Cause.** As the tester read the code: logtail/adopt.go `repeatsLinesOf` takes the heading for lines that were carried over, so a traced rotation gives Fresh, and align then matches the opening against any earlier day.

It has no fix yet.
