# A base map with damaged tiles replaced the good one
- State: fixed
- Kind: loss
- Case: S10
- Found by: a tester (a model)
- Test: `TestACrewsMapSaysWhatHasHappened`

**How it showed.** A file with a sound header and zeroed or random tiles blanked every map, and the kept copy was deleted.

**Cause.** The check fetched one tile, and never decoded it.

**Fix.** It decodes 16 tiles from the file's first to its last.

**What it cost.** A new base map is shown after up to 16 more reads. [A later check](damaged-base-map-passes-its-samples.md) finds damage between those tiles.
