# The status showed a pace of 285 and no lag, while the post admitted 23 a second
- State: fixed
- Kind: wrong
- Case: its test
- Found by: a developer (a model), in a run of 6,000 real processes
- Test: `TestThePostSaysWhatItAdmitsAndWhatLimitsIt`, `TestStatusNamesTheLimitAndTheTabletsThatFallBehind` and `TestTheReasonIsTheGovernorsOwn`

**How it showed.** For half a minute the status named the tablet that held the post back in only 2 seconds. The rule had to be read from the process's memory.

**Cause.** `pace_pps` was the rate that links plan for, which can be far more than goes in. The governor kept no note of which of its limits was the least, so the live page guessed.

**Fix.** `pace_pps` is what the post really makes. The governor returns its rule with its limit, and the status and the page give that and the tablet.

**What it cost.** Nothing.
