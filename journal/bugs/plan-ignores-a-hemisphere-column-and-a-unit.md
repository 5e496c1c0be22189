# A unit, a datum and a column of hemispheres were ignored
- State: fixed
- Kind: wrong
- Case: `leads/plan-ignores-a-hemisphere-column-and-a-unit`
- Found by: an independent tester (a model)
- Test: `TestNoHeadingPutsASiteOnTheWrongSideOfTheWorld` in `internal/lab/scenario/places`

**How it showed.** Radians were read as degrees, OSGB36 as WGS 84, and "NW" as nothing.

**Cause.** Unknown words in a heading were passed over, and only columns of single letters were suspected.

**Fix.** `doubt` refuses a heading with another unit or a datum, and an unused column of sides that would change a sign.

Refusing every unknown word, as was suggested, would have refused "Start latitude".
