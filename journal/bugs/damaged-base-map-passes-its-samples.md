# A base map that was damaged between the tiles that are sampled replaced a good one

- State: fixed
- Kind: loss
- Case: what was left of S10
- Found by: a developer (a model), as what a fix left
- Test: `TestACrewsMapSaysWhatHasHappened`, `TestAnyOneTileThatIsZeroedOrCutOffIsFound`

**How it showed.** A file with one zeroed tile was shown in place of a good one, whose copy was deleted.

**Cause.** [The page's check](blank-base-map-replaces-a-good-one.md) decodes only 16 tiles, since it may read them over the radio.

**Fix.** The map's program has the whole file before it replaces its copy, or one from a stick. It now reads every directory and tile of that first. If one is damaged it keeps the old copy, and the page says why.

**What it cost.** A new base map is read once more before it is shown. A tablet that has no other still takes a damaged one.
Gzipped tiles and PNG have checksums. In the other forms only the structure can be checked, so a change within a tile may pass.
