"""Twelve crews send an SOS while the post of a site with 30,000 subjects is down: once before a restart, and once before a takeover.
When all are published, each must have its crew's call sign."""
import json
import os
import time

from common import Json, must, status, stream
from stage import accepting, finish, mesh, until

CREWS = range(2, 14)
m = mesh(14, [(0, 1), (0, 2), (0, 3), (1, 2), (1, 3), (2, 3)] + [(n - 2, n) for n in range(4, 14)], spares=[1])
m.padded = False
m.start(*m.nodes)
accepting(m)
for n in CREWS:
    must(m, 0, "crew", f"tablet-{n}", "--call-sign", f"Boat {n}")
for first in range(0, 30000, 10000):
    readings = "".join(json.dumps({"id": f"sensors/{i}", "level": os.urandom(100).hex()}) + "\n" for i in range(first, first + 10000))
    must(m, 0, "publish", "--subject-from", "id", input=readings)
time.sleep(15)  # the post writes its pages in a lull
assert until(lambda: all(status(m, n)["delivered"] >= 30000 for n in m.nodes), 60)


def published(post: int, words: str) -> list[Json]:
    """The list of calls will not do, since it also has those that the post has only heard."""
    reports = [u for u in stream(m, post) if "sender" in u and u.get("text") == words]
    return reports if {u["sender"] for u in reports} == {f"tablet-{n}" for n in CREWS} else []


sent: list[Json] = []
unfound: list[int] = []
for post, words in (0, "SOS: taking water"), (1, "SOS: engine fire"):
    assert until(lambda: m.status(1)["panel"], 60)
    m.kill(0)
    for n in CREWS:
        must(m, n, "send", words)
    m.start(post)
    calls = until(lambda: published(post, words), 60)
    assert calls, "not all of the calls were published"
    sent += calls
    unfound += [n for n in CREWS if words not in m.cli("read", "--sender", f"Boat {n}", m.dir(post)).stdout]
unnamed = [u for u in sent if u.get("call_sign") != u["sender"].replace("tablet-", "Boat ")]
finish(not unnamed and not unfound, f"{len(unnamed)} of {len(sent)} calls have no call sign, and a search by call sign misses {len(unfound)}")
