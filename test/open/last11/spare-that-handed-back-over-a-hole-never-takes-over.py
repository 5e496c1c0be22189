#!/usr/bin/env python3
"""T2: a spare takes over when the post is silent, also over a hole that the post has too.

Packet 70 of 300 is spoilt on every disk, and the site runs on. It loses power, and the post comes back 8 s after the others. 19 s later the post dies.
Expected: the spare takes over in 3 s, as in b80bcc44. Happens: it had stood in and handed back, says that it "lacks part of the stream", and nobody accepts.
`control` spoils nothing. `plain` restarts only the post, in place of the power cut."""
from common import *
import itertools
says = lambda n: {k: v for k, v in m.status(n).items() if k in ("state", "term", "reason") and v}
m = mesh(5, itertools.combinations(range(5), 2), spares=[1])
m.start(*m.nodes), accepting(m), bulk(m, "a", 300)
assert until(lambda: all(m.status(n)["delivered"] == 300 for n in m.nodes), 40)
time.sleep(3), m.kill(*m.nodes, how=signal.SIGTERM), [m.procs.pop(n).wait() for n in m.nodes]
for n in m.nodes * (not CONTROL):
    with open(f"{m.log(n)}/{0:012d}.seg", "r+b") as file:
        os.pwrite(file.fileno(), os.urandom(1000), 70 * 1156 + 30)
m.start(0, 2, 3, 4), accepting(m, seconds=60), m.start(1), time.sleep(15)
m.kill(*[0] if "plain" in sys.argv else m.nodes), m.start(1, 2, 3, 4), time.sleep(8), m.start(0), time.sleep(19)
print(says(0), says(1))
assert m.status(0)["role"] == "post"
m.kill(0)
began = now()
finish(until(lambda: m.status(1)["accepting"], 60), f"after {now() - began:.0f} s: {says(1)}")
