# Positions rounded to one decimal were planned for
- State: fixed
- Kind: wrong
- Case: `leads/plan-trusts-rounded-positions`
- Found by: an independent tester (a model)
- Test: `TestNoHeadingPutsASiteOnTheWrongSideOfTheWorld` in `internal/lab/scenario/places`

**How it showed.** Four places that were 1.8 km apart lay on one point, and needed no relay.

**Cause.** Only whole degrees were refused.

**Fix.** If no position is finer than a kilometre, the file is refused when two places lie on one point. Otherwise the plan says that they may be rounded.

Refusing all such files would have refused made-up sites on a round grid, which work today.
