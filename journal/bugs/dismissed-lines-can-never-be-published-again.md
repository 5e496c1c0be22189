# Dismissed lines can never be published again
- State: fixed
- Kind: wrong
- Case: operator1/dismissed-lines-can-never-be-published-again, N77
- Found by: an independent tester (a model)
- Test: `TestARerunBringsDismissedUpdatesAsLateOnes`

A spare accepted five lines of a feed, and was revoked and dismissed. The feed went on at the post, and no rerun could bring the five.

**Cause.** Once a publisher had gone past a counter, the post never took it, lest readers keep the older reading.

**Fix.** Once every tablet has shown that no branch can bring the update, the post takes it, marked as recovered and with no origin. It is superseded unless its subject has no update, or an earlier one of that publisher's.
To judge that, the post reads its whole log once.

That mends a rerun of `publish --key`. `--follow` offers the lines that the post lists with the number 0 again, under their own counters, while new ones go on (`TestLinesThatThePostCannotShowAreNamedWithTheirPlaces`).
It does so for up to 16 MiB of them, and only beyond its position, so the rerun needs a new `--state`.
