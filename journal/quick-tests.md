# Quick tests, and ports that stay put

## The problem

`go test ./...` took 4 to 7 minutes on three cores, and once failed because a port that a test had chosen was taken before the test used it.

## Where the time went

The machine was busy, so I counted CPU seconds, and ran each test of the heavy packages by itself. There was no one culprit. The tests took 514 s of CPU in all, and
about 115 of them took over a second each or waited for over three. Those are simulated minutes, browsers, and real processes that must outlast a timeout.

| option | outcome |
| --- | --- |
| Shorten the long tests | Not done. Their length is usually what they test: a promise that is due after a minute, or a log that outgrows its disk. |
| `testing.Short` | It has the default the wrong way round. The plain command would still be the slow one. |
| A flag in each package | What we had for the very longest. `go test ./...` refuses a flag that any package lacks, so each needs its own line in CI, and one had none. |
| A build tag | The long tests would have to move to files of their own, and would not be compiled or vetted by default. |
| **One variable, read by `longtest.Only`** | Chosen. It adds a line to a test, and changes nothing else. |

A test that is named with `-run` runs without the variable. Otherwise every command in the manual that repeats a measurement would have passed by doing nothing.

The tests that are left take 148 s of CPU. Held to two busy cores, with the code compiled, the command takes 110 s. From an empty build cache it takes 383 s of CPU in all, over half of it compiling.
Each feature keeps at least one, so the plain command still runs the campaign, a browser, a broker and real processes. Flags remain where they
give a size, such as the number of seeds.

## Ports

Four tests bound port 0, closed the socket, and handed the number on. I expected those to be all. But every test that restarts a node did the same, since the node came back on the port that
the system had first given it. Any other socket of any test could take that meanwhile.

| option | outcome |
| --- | --- |
| Keep the socket open, and hand it over | nginx and the program itself would need a way to inherit sockets. A stopped node would also still take connections, which is not what a restart looks like. |
| A loopback address for each test | It works on Linux alone, and the map listens only on 127.0.0.1. |
| A network namespace for each test | Linux alone again. The tests that have one already keep it. |
| **Ports below those that the system gives out, each locked by a second one** | Chosen. The lock works across processes, and ends with a test that is killed. |

## From an empty build cache

Later the command took 121 s on three idle cores from an empty build cache, and 61 s with the code compiled. Compiling, vetting and linking were over half of its CPU time, and the
standard library alone was over a quarter of that. No test stood out, and nor did any function in their profiles, but for a helper that called `t.Helper` on every step.

I moved 25 more tests to the long cases, gave the two campaigns a third of their seeds, and linked the program without the debugger's tables. That gave 110 s and 47 s. A later run took 123 s, with the same
CPU time in the tests themselves, so 16 more tests followed. Three runs side by side then took 109 to 114 s. With no tests to run at all, an
empty cache would still take over 60 s. The browser's libraries are 11 s of CPU, but a build tag would leave the pages with no quick test.

## With files, the map and the app

The command outgrew its limit again. Three minutes on two cores are 360 s of CPU. These runs shared 32 cores with a load of 40 to 190, which swells CPU time:
the first two rows are the same tests.

| | the tests alone | with compiling, vetting and linking |
| --- | --- | --- |
| Before, with the libraries compiled | 477 s | 706 s |
| Before, from an empty build cache | 624 s | 1,088 s |
| After, from an empty build cache | 361 s | 785 s |

I moved 70 tests to the long cases. The 60 of them that I timed alone took 96 s. By these figures that is not enough, and no idle machine has timed it.
What is left is spread thin: the ledger takes 68 s, and of its tests that I timed and kept, only two take over 0.65 s. Next come the bridges on real processes (32 s),
MQTT's model (29 s), the commands (24 s) and the simulator (24 s).

## Timed on two cores

Each row is one run of `taskset -c A,B go test -count=1 ./...`. Other work had those cores too, with a load of 70 to 350 on 32, so the times by the clock are upper bounds.

| | by the clock | CPU time |
| --- | --- | --- |
| Before, with the code compiled | 245 s | 300 s |
| After | 186 s | 250 s |
| After, again | 242 s | 251 s |
| Before, from an empty build cache | 725 s | 616 s |
| After, from an empty build cache | 378 s | 550 s |

I moved 23 more tests to the long cases. CI races few long tests in virtual time, so the 12 of that kind use `longtest.Middling`, and are still raced.

With the code compiled, two idle cores should now need under three minutes, but none have timed it. An empty cache misses the limit. Compiling, vetting and linking alone took 360 s of CPU.
In a run that was cut short near its end, compiling our own packages and tests took 158 s, linking 56 s, and compiling the standard library 50 s. No package stood out.
The dearest tests are the ledger's, at 42 s for 448, and their profile is flat.
