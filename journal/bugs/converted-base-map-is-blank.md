# A converted base map was blank
- State: fixed
- Kind: promise
- Case: `public/converted-base-map-is-blank`
- Found by: a tester
- Test: `TestABaseMapIsDrawnWhereverItListsItsLayers` in `internal/api/livemap`

The page made a style with no rules if the list of layers was not at the top of the metadata. It now also looks where MBTiles has it, and with no list draws the usual layers, and says so. It also says when the view is below a file's least zoom.
