# Follow repeats all since an older position
- State: open
- Kind: wrong
- Case: `clients2/follow-repeats-all-since-an-older-position`
- Found by: an independent tester (a model)
- Test: `test/open/clients2/follow-repeats-all-since-an-older-position.py`

**How it shows.** It takes one ordinary fault. The tester saw this: With no key, a position of 89f110f that is put back has all 50 lines since the upgrade published again, with no remark. 89f110f passes.

**Cause.** As the tester read the code: follow/station.go `leaveSharedKey` takes the new key's count, and never places its lines.

It has no fix yet.
