"""The only way to tablet 4 is through a tablet whose card has died. A program there asks for old updates. It must still answer, relay and stop."""
import signal
import time

from cards import Card
from common import level, read
from stage import SEG, accepting, bulk, finish, mesh, until

m = mesh(5, [(0, 1), (0, 2), (1, 2), (2, 3), (3, 4)])
card = Card(m, 3, 200)
m.start(*m.nodes)
accepting(m)
bulk(m, "old", 2 * SEG + 100)
level(m, 0, 3, 4)
assert until(lambda: not any(m.status(n)["history_missing"] for n in (3, 4)), 60)
time.sleep(3)
card.die()
bulk(m, "after", 100)
level(m, 0, 3, 4)
read(m, 3, 1, 10, patience=5)
last = bulk(m, "new", 100)[-1]
relays = until(lambda: m.status(4)["delivered"] >= last, 30)
answers = bool(m.status(3)["name"])
m.kill(3, how=signal.SIGTERM)
stops = until(lambda: m.procs[3].poll() is not None, 10)
finish(relays and answers and stops, f"the tablet answers its status: {answers}; relays: {relays}; stops on SIGTERM: {stops}")
