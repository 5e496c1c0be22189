# Running the checks side by side

## The problem

`.ci/run` took 2,293 s on 32 cores, one step after another, and stopped at the first failure. Nobody could run it before a commit.

The work is about 20,000 s of processor time. Over half is the race detector, which makes the simulator 11 times slower.

## What was tried

| Option | Result |
| --- | --- |
| Tests in real time on cores that other work also uses | At a load average over 150, three of the audit's cases missed their rates in each of two runs. At a higher priority the second three passed. So those tests get cores of their own. |
| Six cores for each lane in real time, and no more | The audit's 16 cases at once want more than six at their peak. `small-witness` then took 92 to 98 s in place of 31, and missed its minute in one run of two. |
| Six cores of its own, and first call on ten more | Kept. Work in virtual time runs at idle priority, so it loses only the time that the others really use. |
| One `go test -race` for each package | The simulator's had not ended after 45 minutes on a busy machine. `go test` runs a test that is not parallel by itself, and most cores idle. |
| A process for each test of the four slowest packages | Kept. It needs no change to any test. |
| No race detection in the standard library's curve arithmetic | 30.6 s in place of 37.6 for two of the simulator's tests. Kept: that code is not ours. |
| Racing only the tests that start goroutines | Not tried. It would save most, but the simulator's workers would show state that nodes share by mistake. |
| Lanes with fixed lists of jobs | They ended far apart. Each now takes the next job that nobody has begun. |

We guessed that a package of the bridges must run in real time. The MQTT bridge's tests are a model with no clock, and kept that lane busy for 16 minutes under the race detector.
A package that is not listed as virtual time counts as real time, so a mistake in the list costs time and never a wrong verdict.

Most of that case's time was the audit's own. Five times a second it copied a reader's 200,000 updates and built a map of them, and the garbage collector then starved the reader.
It now shares them, and counts before it searches. No limit changed.

The gate is the quick tests and the linter. It took 80 and 130 s on a machine with a load average over 100.
