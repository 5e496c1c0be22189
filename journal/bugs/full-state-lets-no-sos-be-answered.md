# With a full state, no call could be marked as seen
- State: fixed
- Kind: promise
- Case: `heard/full-state-lets-no-sos-be-answered`
- Found by: a tester (a model)
- Test: `TestNoTrafficUsesUpTheRoomOfAHigherNeed`

**How it showed.** At 64 MiB, `sos seen`, a change of duty and every order from the dispatcher's screen were refused.

**Cause.** Each is a new subject, and had only the room that feeds had.

**Fix.** Urgent updates and crews' calls have 8 MiB above all that routine ones can take. Marks, ends and changes of crew have 8 MiB above that.

**What it cost.** A state can weigh 16 MiB more.
