# A phone's forms hid a ringing order, a refusal and the map
- State: fixed
- Kind: wrong
- Case: S22, S23, S24
- Found by: a tester (a model)
- Test: `TestNoFormHidesARingingOrderOrTheBar`, `TestTheDispatchersPhoneShowsRefusalsAndPlaces`

**How it showed.** The SOS form covered the red panel and the bar. NOT SENT lay below the form's edge. The order form and the lists left the map no height, so a place could be neither tapped nor shown.

**Cause.** The SOS form was fixed over the whole page, nothing scrolled to an outcome, and every panel but the marker's took all the room.

**Fix.** The SOS form covers only the map, with its button first. An outcome is scrolled into sight. The order form shares the room with the map, and Show closes a list that leaves none.

**What it cost.** Nothing.
