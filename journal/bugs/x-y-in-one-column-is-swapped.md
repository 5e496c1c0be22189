# Longitude first in one cell was read as latitude
- State: fixed
- Kind: wrong
- Case: `lab/x-y-in-one-column-is-swapped`
- Found by: an independent tester (a model)
- Test: `TestNoHeadingPutsASiteOnTheWrongSideOfTheWorld` in `internal/lab/scenario/places`

**How it showed.** Under "Site position (x, y)", "XY coordinates" and "Coordinates (E, N)", the relays were in the Indian Ocean.

**Cause.** The order was heeded only in a heading with no unknown word.

**Fix.** One function gives the order for every heading of a pair, from its surest words: lon and lat, then x and y, then the sides.
