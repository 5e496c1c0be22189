# The test of endurance takes noise for a drift
- State: fixed
- Kind: promise
- Case: its test
- Found by: that test, when other changes moved its timing
- Test: `TestEndurance` in `internal/lab/sim`

**How it showed.** A lone update took 68 ms in hour 3, against 54 ms in hour 1. The limit is 1.25 times.

**Cause.** The test was wrong. Each mean was of 300 updates, of which about 20 meet a loss and take 120 to 530 ms. Those added up to 2.7 s in hour 1, 4.5 s in hour 0 and 7.0 s in hour 3, which is the whole difference.

**Fix.** The mean is of 1,500 updates. The load, the seed and the limit are unchanged. The four hours then read 59, 58, 56 and 63 ms. Two other seeds gave 56, 54, 55 and 58, and 64, 61, 59 and 63.
Hour 3 is thus 2 to 5 ms slower than hour 1 on all three, which was not traced.
