# ATAK's circle was drawn as a dot
- State: fixed
- Kind: wrong
- Case: `public/ataks-circle-is-drawn-as-a-dot`
- Found by: a tester
- Test: `TestEachOfATAKsShapesCoversItsGround` in `internal/api/livemap`

The map read only a shape's links. It now also draws circles, ellipses, polylines, freehand drawings and lines of bearing. None was tried with a real ATAK.
