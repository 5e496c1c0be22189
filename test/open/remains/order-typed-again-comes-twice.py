"""The dispatcher gives an order, and the post is lost. The spare is promoted, and the dispatcher types the order again there.

It should be published once. `control` lets the spare stand in by itself."""
import time

from scenes import begin
from common import level, promote, site, stream
from crews import Map
from stage import CONTROL, accepting, finish


def give_order(n: int) -> None:
    screen = Map(m, n)
    time.sleep(5)
    screen.dispatch("order", text="Evacuate sector 4")


m = begin(site(5, 3))
time.sleep(10)
give_order(0)
level(m, 0, *m.nodes)
m.kill(0)
if CONTROL:
    accepting(m, 3, 60)
else:
    promote(m, 3)
give_order(3)
copies = sum("Evacuate" in update.get("text", "") for update in stream(m, 3))
finish(copies == 1, f"the stream has the order {copies} times")
