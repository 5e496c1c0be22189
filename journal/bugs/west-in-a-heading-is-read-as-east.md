# A W in a heading was dropped, and the site moved 360 km
- State: fixed
- Kind: wrong
- Case: `lab/west-in-a-heading-is-read-as-east`
- Found by: an independent tester (a model)
- Test: `TestNoHeadingPutsASiteOnTheWrongSideOfTheWorld` in `internal/lab/scenario/places`

**How it showed.** Under "Site longitude (W)", "Long (deg min W)" and "Lat/Long (N/W)", 2.6 was read as east.

**Cause.** A heading gave a side only if nothing else in it was unusual. Otherwise the side was ignored.

**Fix.** A side in a heading is used or it stops the plan. It is used where it surely belongs to the angle. Otherwise `doubt` refuses any axis whose angles are all positive for want of a sign.

Using every W would have misread "West bank longitude". "Lat (deg min S)" may mean south or seconds, so it is refused unless a cell has three numbers.
