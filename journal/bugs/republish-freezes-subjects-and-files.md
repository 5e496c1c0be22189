# `republish` freezes subjects and files
- State: fixed
- Kind: wrong
- Case: upgrade/republish-freezes-subjects-and-files, tablet/republished-order-can-never-be-cancelled-or-replaced
- Found by: an independent tester (a model)
- Test: `TestARepublishedUpdateYieldsToAnyNewerOne`

After `republish`, the post could never change a subject or file that the revoked spare had touched.

**Cause.** The recovered updates kept the void term, which was above the post's own.

**Fix.** The post [decides once whether a recovered update is superseded](../superseded-updates.md), which also has the cost. Any update that is accepted after a recovery has a higher number, and so wins.
