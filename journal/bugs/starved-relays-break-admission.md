# Among starved tablets, one lacks 8.8 s of the cut

- State: open
- Kind: promise
- Case: campaign seed 4503599627370508
- Found by: a tester (a model)
- Test: `test/open/links/starved-relays-break-admission.py`

**How it shows.** One of 24 trials with sick tablets breaks `admission`. No campaign draws such trials unless it is given their seeds.

**Cause.** Not traced. The checker's cut of 154 leaves the starved relays out while 255 a second arrive, so the fault may be the checker's.
