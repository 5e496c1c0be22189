# Dismissed lines can never be published again
- State: fixed
- Kind: wrong
- Case: part of operator1/dismissed-lines-can-never-be-published-again, N77
- Found by: an independent tester (a model)
- Test: `TestARerunBringsDismissedUpdatesAsLateOnes`

A spare accepted five lines of a feed, and was revoked and dismissed. The feed went on at the post, and no rerun could bring the five.

**Cause.** Once a publisher had gone past a counter, the post never took it, lest readers keep the older reading.

**Fix.** Once every tablet has shown that no branch can bring the update, the post takes it, marked as recovered and with no origin. It is superseded unless its subject has no update, or an earlier one of that publisher's.
To judge that, the post reads its whole log once.

That mends a rerun of `publish --key`. It is not enough for `--follow`, which must also offer the lines that the post lists with the number 0.
