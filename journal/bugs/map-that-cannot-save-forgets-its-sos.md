# A map that cannot save forgets its unsent SOS at a restart

- State: open
- Kind: loss
- Case: what is left of Q110
- Found by: a developer (a model), as what a fix left
- Test: `test/open/remains/map-that-cannot-save-forgets-its-sos.py`

**How it shows.** A map's disk was full before it first ran. Its crew pressed SOS while the node was down, and the map restarted. The call never reached the post.

**Cause.** [Its ballast](full-disk-makes-the-map-forget-an-sos.md) helps only on a disk that works, and that once had room for it.
