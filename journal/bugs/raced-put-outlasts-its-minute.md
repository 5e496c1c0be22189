# A raced test of files now and then outlasted its minute
- State: fixed
- Kind: hang
- Case: N37 and N128
- Found by: the project's own tests
- Test: `TestAPutAndAGetGoOnAfterTheirNodesRestart` in `internal/api/httpapi`

**How it showed.** Twice on a busy machine, the put and get of 13 MB did not end within the test's minute. Hundreds of reruns passed.

**Cause.** As far as can be told, it was short of processor time. A raced run computes for 6.3 s. With six copies on one core, 6 of 12 runs failed in the same way, and the others took 60 s. That core was never idle, and each run used 10 s of it. With free cores, 25 of 25 took 5.7 to 7.0 s. The first two failures left no trace to compare with.

**Fix.** The test now gives up after a minute in which no more of the file is accepted, and not a minute after its start. The product is unchanged.

**Cost.** None.
