# A tablet that catches up among starved ones can gain too slowly
- State: open
- Kind: promise
- Case: seeds 2, 3, 5 and 8 of the kept trial `1157425104234217587`
- Found by: [a comparison of returns with and without huddles](../huddles.md#huddles-and-returns)
- Test: `test/open/links/returner-among-starved-gains-too-slowly.py`

**How it shows.** One of 20 tablets returns while five others are short of processor time. The trial passes on its own seed. On four of seeds 1 to 8, a tablet that is catching up gains 60 to 83% of what its flow allows, which breaks `rate`.
It is the one that returned on three of them, and one that had been starved on the other. No huddle is called on so small a site.

**Cause.** Not traced on these seeds. Twice a change of timing has made the trial's own seed fail, and both times the returning tablet kept losing links: [it held two or three of four for 40 s](../late-or-short.md), or was twice down to one. No fix has been tried.

**[The ideal scheme](../the-ideal-scheme.md#not-computed)** has no figure here, since its model leaves out absences.
