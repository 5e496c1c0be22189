#!/usr/bin/env python3
"""It is safe to repeat a request under its key, and a subject ends with its latest value.

Both sides of a split are promoted. The winner accepts "open", and 3 s later the loser accepts "closed". The first request is then repeated at the loser.
Expected: after the heal the state says "closed". What happens: "closed" is marked as superseded, and the state says "open".
`control` leaves out the repeat.
"""
import os
import sys
import time

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../kit"))
from stage import CONTROL, accepting, finish, mesh, until

LOSER, WINNER = 0, 3
m = mesh(6, [(0, 1), (0, 2), (1, 2), (2, 3), (3, 4), (3, 5), (4, 5)], spares=[WINNER])


def publish(node: int, text: str, subject: str = "road") -> None:
    done = m.cli("publish", "--node", m.api(node), "--subject", subject, "--key", text, text)
    assert done.returncode == 0, done.stderr


def state() -> str:
    return str(m.cli("state", "--node", m.api(WINNER)).stdout)


m.start(*m.nodes)
accepting(m)
publish(LOSER, "unknown")
assert until(lambda: all(m.status(n)["delivered"] for n in m.nodes), 20)
m.split([0, 1, 2])
m.promote(WINNER, wait=30)
publish(WINNER, "open")
time.sleep(3)
publish(LOSER, "closed")
if not CONTROL:
    publish(LOSER, "open")
publish(LOSER, "the-end", "other")
m.split()
assert until(lambda: "the-end" in state(), 60)
finish("closed" in state(), f"the state is {state().split()}")
