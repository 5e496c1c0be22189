# A report whose save had failed comes back from an old disk, after later ones

- State: open
- Kind: wrong
- Case: campaign seed 4611686018504898027
- Found by: the campaign
- Test: `test/open/links/unsaved-report-comes-back-after-later-ones.py`

**How it shows.** A tablet's fourth report is published after its ninth, which breaks `reports`. The seventh release passes this trial, by its timing.

**Cause.** The save failed, so no later report names that one as coming before it. Its bytes had reached the disk all the same, and a copy of that disk was later put back.
