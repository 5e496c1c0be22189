# Only the first layer of a KMZ was read
- State: fixed
- Kind: wrong
- Case: `lab/kmz-layers-are-dropped-in-silence`
- Found by: an independent tester (a model)
- Test: `TestEveryPinIsReadWhateverItsNameOrLayer` in `internal/lab/scenario/places`

**How it showed.** Four of six places were planned for, with exit 0.

**Cause.** `readKMZ` took the first `.kml`.

**Fix.** All are read and named, under one limit on their unpacked size. A link to another of them is fine. A Mac's hidden twins are passed over.
