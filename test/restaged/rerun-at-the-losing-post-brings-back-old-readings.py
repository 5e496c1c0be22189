"""Readings 11 to 20 are stranded, and 21 to 30 go to a promoted spare. The first post is promoted while its branch comes back,
and the command is run again there. No old reading may come as new."""
import subprocess

from common import level, promote, state, stream
from stage import BIN, accepting, bulk, finish, mesh, spawn, until


def readings(first: int, last: int) -> str:
    return "".join(f"reading-{i}\n" for i in range(first, last + 1))


def measure(first: int, last: int) -> None:
    gauge.stdin.write(readings(first, last))
    gauge.stdin.flush()
    assert all(int(gauge.stdout.readline()) for _ in range(first, last + 1))


m = mesh(7, [(0, 1), (0, 2), (1, 2), (2, 4), (1, 5), (3, 4), (3, 5), (4, 5), (3, 6), (5, 6)], rate=150, spares=[3])
m.start(*m.nodes)
accepting(m)
command = [BIN, "publish", "--node", f"{m.api(0)},{m.api(3)}", "--key", "gauge", "--subject", "gauges/ahr", "--patience", "0"]
gauge = spawn(*command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True)
measure(1, 10)
level(m, 0, 3)
m.split([3, 4, 5, 6])
bulk(m, "map", 7000)
measure(11, 20)
promote(m, 3)
m.split()
assert until(lambda: m.status(0)["state"] == "fenced", 30)
measure(21, 30)
gauge.kill()
goal = m.status(3)["delivered"]
assert until(lambda: m.status(0)["delivered"] >= goal, 30)
promote(m, 0)
assert m.status(0)["stranded_branches"] and m.status(0)["delivered"] < 6500, "the branch is back already"
subprocess.run(command, input=readings(1, 30), capture_output=True, text=True, timeout=150)
assert until(lambda: not m.status(0)["stranded_branches"] and m.status(5)["delivered"] >= 7030, 120)
live = [int(u["text"][8:]) for u in stream(m, 5) if u.get("subject") and not u.get("recovered")]
kept = state(m, 5)["gauges/ahr"]
finish(live == sorted(live) and kept == "reading-30", f"the state says {kept}; those not marked as recovered came as {live}")
