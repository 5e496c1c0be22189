# `site upgrade` in a split freezes subjects
- State: fixed
- Kind: wrong
- Case: operator1/site-upgrade-freezes-subjects
- Found by: an independent tester (a model)
- Test: `TestARepublishedUpdateYieldsToAnyNewerOne`

After `site upgrade` and the heal, `publish --subject road closed` succeeded, and every state stayed at `open`.

**Cause.** That of [`republish`](republish-freezes-subjects-and-files.md), by another way: the spare's void term was recovered, and was above the post's.

**Fix.** The same.
