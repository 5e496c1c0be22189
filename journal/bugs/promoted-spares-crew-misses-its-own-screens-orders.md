# A promoted spare's crew did not hear the orders that were sent from its tablet
- State: fixed
- Kind: wrong
- Case: none
- Found by: a tester (a model)
- Test: `TestAPromotedSparesCrewHearsTheOrdersThatItsScreenSends`

**How it showed.** They rang on that crew's map only once the role had gone back.

**Cause.** By reading, the map took its node for a crew's only while that followed or stood in.

**Fix.** Any node but the site's first post is a crew's.

**What it cost.** Nothing.
