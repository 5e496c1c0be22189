# Flat out, a far site can be held to half of its cut
- State: fixed
- Kind: promise
- Case: the drawn sites `levee-far-1` and `lake-far-3`
- Found by: a developer (a model), with drawn sites
- Test: `TestASearchIsNotMisledByTheJamThatItMakes` in `internal/lab/sim`, and `TestASearchAnswersNoLessThanItHasSeenCarried` in `internal/protocol/admit`

**How it showed.** With no fault at all, a levee of 24 got 52% of its cut. A lake was 6.2 s late.

**Cause.** A search plans for 30% more than the cut, which jams a far mesh and makes the post pause. Each pause restarted the search's clock, so it went on for 20 s. It then answered 172, which the jam carried, though it had seen 375.
The lake was left 13% low, and its climb back set off a second search in the judged time.

**Fix.** A pause restarts no clock while the cut shows a shortfall. A search on a still site answers no less than it has seen carried for a second. The two sites then keep every promise.

**Cost.** If the cut falls during a search and no scan shows it, the first answer is too high, until the window fills.
