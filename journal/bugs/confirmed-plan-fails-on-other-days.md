# A confirmed plan failed with other seeds
- State: fixed
- Kind: wrong
- Case: `lab/confirmed-plan-fails-on-other-days`
- Found by: an independent tester (a model)
- Test: `TestOneUnluckySeedLeavesAPlanUnconfirmed` in `internal/lab/plan`

**How it showed.** A plan for ten places was confirmed, and broke `rate` with 5 of 12 other seeds.

**Cause.** It was tried once, and the nodes draw lots as they choose links.

**Fix.** A site of up to 50 nodes must pass with 12 seeds, and one failure has it planned wider.

This makes the confirmation honest, and no more: a plan that fails one time in ten still passes 12 trials in 28% of cases. The poor choice of links is K33.

**Cost.** Up to 12 times the processor time for a small site, spread over the cores.
