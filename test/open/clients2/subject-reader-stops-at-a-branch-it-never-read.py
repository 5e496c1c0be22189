#!/usr/bin/env python3
"""Promises T25, A28.

A crew runs `subscribe --subject orders/ --cursor FILE`. The site splits, and the crew's side accepts only gauge readings, and loses.
The command is stopped before the sides meet, and run again after.
Expected, as at 89f110f, and as when it is not stopped: it printed nothing of the branch, so it prints the winner's order.
What happens: it exits 1 with "discard what you read after it", and the order is not printed.
`control` publishes no readings on the losing side. `urgent` filters with --urgent instead.
"""
from common import *

BY_SUBJECT: bool = "urgent" not in sys.argv[2:]
m = site(6, [(a, b) for a in range(6) for b in range(a) if a - b != 3], spares=[3], flags={n: ["--no-takeover"] for n in (0, 3)})
def start() -> sp.Popen[bytes]:
    return spawn(BIN, "subscribe", "--node", m.api(1), "--cursor", "cursor", *(["--subject", "orders/"] if BY_SUBJECT else ["--urgent"]),
                 stdout=open(f"{HOME}/out", "a"), stderr=open(f"{HOME}/said", "a"))
reader = start()
publish(m, "--urgent", "--subject", "orders/a", "first order")
assert until(lambda: "first" in read(f"{HOME}/out"), 20) and all(list(m.updates(n, 1, 1)) for n in m.nodes)
m.split([0, 1, 2]), time.sleep(6)
m.promote(3, times=3, wait=40), accepting(m, 3)
if not m.status(0)["accepting"]:
    m.promote(0, wait=40)
if not CONTROL:
    publish(m, "--subject", "gauges/weir", "1.2", "1.3", "1.4")
publish(m, "--urgent", "--subject", "orders/b", "second order", node=3)
time.sleep(3)
reader.terminate(), reader.wait()
m.split()
assert until(lambda: b"second order" in [u[1] for u in m.updates(1, 1, 2)], 60), "the spare did not win"
reader = start()
until(lambda: "second" in read(f"{HOME}/out") or reader.poll() is not None, 30)
finish("second" in read(f"{HOME}/out"), f"printed {read(HOME + '/out').splitlines()}, exit {reader.poll()}, said {read(HOME + '/said').strip()!r}")
