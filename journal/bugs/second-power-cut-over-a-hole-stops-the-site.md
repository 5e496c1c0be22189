# A second power cut over a hole in the last block stopped the site
- State: fixed
- Kind: hang
- Case: its test
- Found by: a tester (a model) of an earlier fix
- Test: `TestAPostResumesOverTheSameHoleAfterASecondPowerCut`

**Cause.** [The holes that a spare saves](restarted-spare-with-an-old-hole-never-takes-over.md) made it fit to bid, though nothing had been published beyond the block of one. It fenced the post, and could open no term. No release had it.

**Fix.** Saved holes count only if they lie before the log's last block. A spare that restarts alone over such a hole waits for the post, or for `promote`.
