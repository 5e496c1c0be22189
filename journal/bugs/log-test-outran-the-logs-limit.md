# The test of the log wanted a seventh change of state, which the log holds back
- State: fixed
- Kind: promise
- Case: its test
- Found by: review
- Test: `TestARevocationAndAPromotionAreLogged` in `internal/node`

**How it showed.** On a busy machine, with the race detector, the promoted spare never logged that it refused.

**Cause.** A topic may log six changes at once, and the next after five minutes. The log looks once a second, so a promotion shows as two changes or as four. With four, the refusal was the seventh.

**Wrong guess.** I took the first failure for a starved machine. The second had waited 45 s in a healthy one.

**Fix.** The test follows a new log once the spare accepts. It must show the change to refusing, and now also the change back to accepting.

**Cost.** None.
