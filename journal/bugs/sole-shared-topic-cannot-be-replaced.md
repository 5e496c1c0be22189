# An MQTT bridge refuses to replace its only topic if that is a shared one
- State: open
- Kind: promise
- Case: `edge7/sole-shared-topic-cannot-be-replaced`
- Found by: an independent tester (a model)
- Test: `test/open/edge7/sole-shared-topic-cannot-be-replaced.py`

**How it shows.** It takes plain use. The tester saw this: if the shared topic was the bridge's only one, the second start exits 1 each time, and advises the two starts that were just made. aa13873d and 89f110f subscribe.

**Cause.** the first start only borrows the old session, which stays subscribed; the second merges it, and refuseSharedSwitch refuses.

Add another topic first, in a start of its own. It has no fix yet.
