# A spare that has handed the role back over a hole in the log does not take over again at once
- State: open
- Kind: hang
- Case: `last11/spare-that-handed-back-over-a-hole-never-takes-over`
- Found by: an independent tester (a model)
- Test: `test/open/last11/spare-that-handed-back-over-a-hole-never-takes-over.py`

**How it shows.** It takes several faults (an old packet lost on every disk, a power cut from which the post returns 8 s late, and its death 19 s after that). The tester saw this: the spare stands in, hands back, says that it "lacks part of the stream", and nobody accepts in 60 s. If the post lives 35 s more, the spare takes over. b80bcc44 takes over in 3 s (2 of 2), since its spare never stood in; with `plain` it fails too, so the fault is old and the saved holes widen its trigger. 89f110f fails both ways.

**Cause.** By reading, `backlog.lost` and `state.PostLacks` are tied to a term, and `CarryLost` carries the first only between terms of one post. After a hand-back the spare must find the hole lost again.

**Not fixed.** No fix was tried. `promote` ends the wait.
