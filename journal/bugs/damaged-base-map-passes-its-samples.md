# A base map that is damaged between the tiles that are sampled replaces a good one

- State: open
- Kind: loss
- Case: what is left of S10
- Found by: a developer (a model), as what a fix left
- Test: no test yet

**How it shows.** By reading. It has not been staged.

**Cause.** [The check](blank-base-map-replaces-a-good-one.md) decodes 16 tiles, and the map then deletes its last copy.
