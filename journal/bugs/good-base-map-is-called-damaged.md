# A base map that browsers draw was refused as damaged

- State: fixed
- Kind: wrong
- Case: none
- Found by: a tester (a model)
- Test: `TestAnyOneTileThatIsZeroedOrCutOffIsFound`

**How it showed.** A new edition was refused if it had PNG tiles among JPEG, or progressive JPEG with restart markers.

**Cause.** The new check of every tile went by the format in the header, where a browser goes by a tile's first bytes. And Go's decoder calls some of libjpeg's progressive files malformed.

**Fix.** Each picture is checked as what it opens as. A progressive JPEG with restart markers needs a sound header, and an end after its last scan.

**What it cost.** Damage in the middle of such a JPEG is not found.
