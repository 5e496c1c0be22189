"""Two far tablets save an order, and are cut off just before it is accepted. The post and its witnesses are then lost.

The two should deliver it. `control` keeps their link until it is accepted."""
import signal
import threading
import time

from scenes import begin, post
from common import names, slots
from stage import CONTROL, finish, mesh, until

m = begin(mesh(5, [(0, 1), (0, 2), (1, 2), (1, 3), (3, 4)]))
time.sleep(3)
before = m.status(4)["packets"]
m.kill(2, how=signal.SIGSTOP)
order = threading.Thread(target=lambda: post(m, 0, "evacuate", urgent="true"), daemon=True)
order.start()
assert until(lambda: m.status(4)["packets"] > before or len(slots(m, 4)) > before, 4) and order.is_alive()
if not CONTROL:
    m.split([3, 4])
m.kill(2, how=signal.SIGCONT)
assert until(lambda: not order.is_alive(), 30) and "evacuate" in names(m, 0)
time.sleep(2)
m.kill(0, 1, 2)
assert until(lambda: any(b"evacuate" in packet for packet in slots(m, 4).values()), 10)
delivered = until(lambda: "evacuate" in names(m, 4), 60)
finish(delivered, f"the accepted order is on the far tablet's disk; delivered: {delivered}")
