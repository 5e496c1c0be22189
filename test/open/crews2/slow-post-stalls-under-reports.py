#!/usr/bin/env python3
"""A fault may cost time, but a post that can accept goes on accepting.

Six crews queue 1,000 reports each while the post is down. It comes back on a card that takes 300 ms over a sync.
Expected: it answers at once throughout, accepts orders, and publishes the reports within two minutes.
CASE_DISK names a build of history/disk."""
from common import *

m = mesh(7, whole(range(3)) + [(1, 3), (2, 4), (3, 5), (4, 6)], rate=400)
os.mkdir(f"{HOME}/disks")
disks = spawn(os.environ["CASE_DISK"], f"{HOME}/disks", stdin=sp.PIPE, stdout=sp.PIPE, text=True)
def tell(*said: object) -> str:
    print(*said, file=disks.stdin, flush=True)
    return str(disks.stdout.readline()).strip()
os.makedirs(m.log(0), exist_ok=True)
sp.run(["cp", "-r", "--preserve=timestamps", m.log(0) + "/.", path := tell("new", 0)], check=True)
sp.run(["mount", "--bind", path, m.log(0)], check=True)
up(m, *m.nodes), accepting(m)
for i in range(3000):
    send(m, 1 + i % 6, b"earlier")
assert until(lambda: m.status(1)["delivered"] >= 3000, 90)
m.kill(0)
for i in range(6000):
    send(m, 1 + i % 6, b"waiting")
tell("set", 0, "delay", 300), m.start(0)
began, slowest, orders = now(), 0.0, []
accepting(m)
while any(waiting(m, n) for n in range(1, 7)) and now() < began + 120:
    asked = now()
    m.status(0)
    slowest = max(slowest, now() - asked)
    order(m, "hello"), orders.append(now() - asked), time.sleep(1)
finish(now() < began + 120 and slowest < 2, f"the outboxes took {now() - began:.0f} s, a status up to {slowest:.2f} s, and an order up to {max(orders):.1f} s")
