# A map that cannot save forgets its unsent SOS at a restart

- State: open
- Kind: loss
- Case: what is left of Q110
- Found by: a developer (a model), as what a fix left
- Test: no test yet

**How it shows.** The map keeps them in memory until its node has them.

**Cause.** [Its ballast](full-disk-makes-the-map-forget-an-sos.md) helps only on a disk that works, and that once had room for it.
