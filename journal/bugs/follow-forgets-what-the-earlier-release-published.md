# `--follow` forgot what the earlier release had published
- State: fixed
- Kind: wrong
- Case: `clients2/follow-forgets-what-the-earlier-release-published`
- Found by: an independent tester (a model)
- Test: `TestAPositionThatIsLostAfterAnUpgradeRepeatsNothing` in `internal/api/follow`

**How it showed.** With no key, a position that was lost after the upgrade stopped the command, or repeated 305 of 310 lines.

**Cause.** The earlier default key was read only while the new one was unused.

**Fix.** A run with no position also takes the earlier default key for a former one.

**Cost.** One more question to the post in such a run.
