# `cot-out` takes back an honest event that a thief had recovered, while its holders are away
- State: open
- Kind: wrong
- Case: its test
- Found by: review
- Test: `TestWhatAThiefRecoveredIsTakenBackOnlyIfItIsSlowToComeAgain` in `internal/api/bridge/cotout`, which passes and pins this

**How it shows.** A stolen post recovers a true emergency, and is revoked. If the tablets that first held it stay away for 15 s, ATAK is told to cancel it until they are back.

**The argument.** [The thief may have made the origin up](../judging-served-terms.md), and everything in reach is the same.

**Why it is open.** A second reader finds that true of the bridge, and not of every system. The runs are alike only because a recovered update drops its first post's signature. If that signed packet and its mark came with it,
a thief could make up no origin, and the event could stay. That sends a branch twice, and needs a new kind of record. It was not built.

**Ways within the bridge.** These were weighed, and none was built.

| Way | Why not |
| --- | --- |
| Ask for the [holder](thiefs-alarm-stays-once-its-term-is-forgotten.md) of the origin's term | A thief can name a real, honest term as the origin of a false event. |
| Keep the event, with NOT CONFIRMED | A thief who marked his alarms as recovered could then never have them cancelled. |
| Keep it if this bridge also served the same bytes from the origin's term | That is sound, but helps only a tablet that was on the first post's side. |
