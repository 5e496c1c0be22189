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
