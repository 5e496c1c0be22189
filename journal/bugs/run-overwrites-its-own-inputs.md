# A run replaced the scenario and the feed that it was given
- State: fixed
- Kind: loss
- Case: `lab/run-overwrites-its-own-inputs`
- Found by: an independent tester (a model)
- Test: `TestARunReplacesOnlyAnEarlierRunsRecords` in `cmd/tidecast`

**How it showed.** With `--out .`, `sim` exited 0 and had written its own `scenario.yaml` and `updates.csv` over the user's.

**Cause.** `Run.Write` removed every name that a run uses, and never asked whose files they were. `cluster` and `demo` shared it.

**Fix.** A run may replace only a run's records. `record.CheckFolder` refuses a folder that has any of those names and no readable `run.json`, and both ways of writing call it. `run.json` is removed last, so a crash leaves a folder that is still known. The commands also refuse to write over their own inputs, even in a run's folder, and `trial.yaml` follows the same rule.

**A wrong guess.** The first check also wanted a driver's name in `run.json`. The record package's own tests write none, so the format number alone decides.

**Cost.** `sim run/scenario.yaml --out run` is refused, where it used to work and rewrite its input.
