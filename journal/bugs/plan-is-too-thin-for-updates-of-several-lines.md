# The planner took each line of an update for an update
- State: fixed
- Kind: wrong
- Case: field/plan-is-too-thin-for-updates-of-several-lines
- Found by: a tester (a model)
- Test: `TestAFeedsUpdateMayHaveSeveralLines`

After a drill with indented GeoJSON, the manual's commands reckoned with 0.4 packets a second in place of 113, and confirmed the plan.

A feed now takes JSON that spans lines as one update, and a line of `subscribe --json` as the update in it. The manual's command has `--json`, which also keeps XML and binary updates whole. It cost nothing.
