#!/usr/bin/env python3
"""A part of a stranded file comes back after its manifest. The file is whole, yet a keyed retry of the put is refused as "lost" for good.

`control` spoils nothing, so the parts come first."""
import http.client, os, sys; sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../kit"))
from stage import *

SLOT, DATA = 1156, os.urandom(300000)
m = mesh(6, [(0, 2), (0, 4), (2, 4), (1, 3), (1, 5), (3, 5), (2, 3), (4, 5), (0, 1)], spares=[1])


def plan(n, method, body=None):
    c = http.client.HTTPConnection(m.api(n), timeout=10)
    c.request(method, "/v1/files/plan", body, {"Idempotency-Key": "k"})
    answer = c.getresponse()
    return answer.status, answer.read()


order = lambda: "".join("p" if b'"part"' in line else "M" * (b"files/plan" in line) for line in m.ask(3, f"/v1/updates?count={m.status(3)['delivered']}"))
m.start(*m.nodes), accepting(m), bulk(m, "first", 1), time.sleep(3)
m.split([1, 3, 5]), m.promote(0), accepting(m, 0), m.promote(1, times=2), accepting(m, 1)
assert plan(0, "PUT", DATA)[0] == 200
time.sleep(3), m.kill(0, 2, 4, how=signal.SIGTERM), [m.procs.pop(n).wait() for n in (0, 2, 4)]
for n in () if CONTROL else (0, 2):
    with open(f"{m.log(n)}/{0:012d}.seg", "r+b") as log:
        log.seek(100 * SLOT), log.write(bytes(4096))
m.split(), m.start(0, 2)
assert until(lambda: "M" in order(), 50), "the manifest did not come"
m.start(4)
assert until(lambda: order().count("p") == 11, 40), order()
time.sleep(3)
whole = plan(1, "GET") == (200, DATA)
answers = [plan(n, "PUT", DATA) for n in (0, 1)]
finish(any(code == 200 for code, _ in answers), f"parts and manifest came as {order()}; the file is whole: {whole}; the retries got {answers}")
