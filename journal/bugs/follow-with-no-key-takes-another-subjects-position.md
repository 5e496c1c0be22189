# Follow with no key takes another subjects position
- State: open
- Kind: loss
- Case: `clients2/follow-with-no-key-takes-another-subjects-position`
- Found by: an independent tester (a model)
- Test: `test/open/clients2/follow-with-no-key-takes-another-subjects-position.py`

**How it shows.** It takes plain use. The tester saw this: One log is followed under two subjects with no key. After a stop, the second left out 20 of 31 lines with no remark. 89f110f fails too, and sooner.

**Cause.** As the tester read the code: follow/station.go `defaultKey` has the subject, but `newPositionFile` does not.

It has no fix yet.
