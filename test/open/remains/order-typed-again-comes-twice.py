"""The dispatcher gives an order at a post that is cut off from its spare, promotes that, and types the order again there. The sides then meet.

It should be published once. `control` gives it both times by `publish --key`."""
import time

from scenes import two_sides
from common import must, promote, publish, stream
from crews import Map
from stage import CONTROL, finish, until


def give_order(n: int) -> None:
    if CONTROL:
        must(m, n, "publish", "--urgent", "--key", "order-17", "Evacuate sector 4")
        return
    screen = Map(m, n)
    time.sleep(5)
    screen.dispatch("order", text="Evacuate sector 4")


m = two_sides()
give_order(0)
publish(m, 0, "last")
promote(m, 3)
give_order(3)
m.split()
assert until(lambda: any(update.get("text") == "last" for update in stream(m, 4)), 60)
copies = sum("Evacuate" in update.get("text", "") for update in stream(m, 4))
finish(copies == 1, f"the stream has the order {copies} times")
