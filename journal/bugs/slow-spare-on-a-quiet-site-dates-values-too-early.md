# A slow spare that restarts on a quiet site dates its values too early
- State: open
- Kind: wrong
- Case: `order6/slow-spare-on-a-quiet-site-dates-values-too-early`
- Found by: an independent tester (a model)
- Test: `test/open/order6/slow-spare-on-a-quiet-site-dates-values-too-early.py`

**How it shows.** It takes several faults. The tester saw this: the spare is 70 s behind and stays so, and nothing is published for 75 s. After a power cut it stands in 70 s behind. A closure of 75 s is gone from all nodes after 12 s, at the hand-back. aa13873d has it too. 89f110f was not run.

**Cause.** `timeAfterRestart` compares with the last packet, not the last briefing. The earlier time does end values too soon: those that the stand-in itself dates.

It has no fix yet. The tester suggests that the spare save the briefing's time now and then, and at a stop.
