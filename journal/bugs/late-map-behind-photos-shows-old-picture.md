# A late map sat through old photos before it showed the present
- State: fixed
- Kind: promise
- Case: `map/late-map-behind-photos-shows-old-picture`
- Found by: an independent tester (a model)
- Test: `TestAGapThatFillsSteadilyHoldsUpNothing` in `internal/api/livemap`

Behind 300 photos on a slow link it was at update 100 of 342 after 40 s. It jumped ahead only if it was thousands of updates behind, or had got nothing for 2 s, and each photo began that wait again.

It now jumps if it has not reached, within 2 s, an update that its node had. Neither counts nor sizes come into that.
