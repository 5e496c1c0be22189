# A few tablets that were short of processor time held the whole site to 20 updates a second
- State: fixed
- Kind: promise
- Case: its test
- Found by: a developer (a model), in a run of 6,000 real processes
- Test: `TestStarvedTabletsThatReturnHoldNobodyBack`, `TestAStarvedTabletFallsBehindAloneAndLosesNothing`, `TestThePostWaitsWhereMostTabletsAreStarved` and `TestATabletSlowsThePostOnlyOnEvidenceThatItsLinksAreFull`

**How it showed.** For 69 s, 24 tablets on one starved machine held the other 5,958 to 23 updates a second. A simulated site of 24 does the same, and leaves its healthy tablets 33 to 42 s stale.

**Cause.** Any tablet that was behind could ask the post to slow, unless one of several exceptions applied. The one for a slow tablet failed if its backlog was a gap, or if a pile made the load look flat out. Healthy tablets also kept their links to the starved ones, which brought them nothing.

**Fix.** A tablet may slow the post [only on evidence that its links are full](../evidence-to-slow-the-post.md), and takes back the links that it has lent once its own stream needs them.

**What it cost.** A starved tablet is current only after the load has eased, or it has recovered.
