# One simulated site with starved tablets breaks `admission`. The cause is not known
- State: open
- Kind: promise
- Case: campaign seed 4503599627370508
- Found by: a tester (a model)
- Test: `test/open/links/starved-relays-break-admission.py`

It is campaign seed 4503599627370508, the one failure among 24 seeds with sick tablets. The post fell 8.8 s of the cut short, and 6.7 s since [starved tablets with full links slow it](busy-tablet-with-a-full-link-is-left-behind.md).

It is not traced. The tester's guess is that the fault is the checker's: its cut of 154 leaves out starved relays, while 255 a second arrive.
