# `--follow` dropped a heading with two dates
- State: fixed
- Kind: loss
- Case: `clients2/follow-drops-a-heading-with-two-dates`
- Found by: an independent tester (a model)
- Test: `TestAHeadingWithTwoDatesIsPublishedWithEachFile` in `internal/host/logtail`

**How it showed.** 11 of 96 lines were left out, among them a "sluice OPEN" below the heading.

**Cause.** Two dates at the start of both files were taken for readings that had been carried over, so the rotation proved nothing.

**Fix.** A shared start is a heading if its dates each follow other words than any other time in the files' first 16 KiB. The rotation then proves the file new.

**Cost.** This is evidence, and not proof. A heading whose dated lines begin like readings or like each other, or that follows a file with nothing else, may still be left out.
