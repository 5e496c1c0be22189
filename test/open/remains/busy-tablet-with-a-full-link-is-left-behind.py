"""A tablet runs for 55% of each 0.3 s, and still takes all that its slow link carries.

The post should slow to that link. `control` lets the tablet run all the time."""
import time

from scenes import beside_a_starved_node
from common import status
from stage import CONTROL, finish, now

m = beside_a_starved_node(4, 0.3, 1 if CONTROL else 0.55)
before, began = status(m, 4)["delivered"], now()
time.sleep(20)
after = status(m, 4)["delivered"]
intake, lacks = (after - before) / (now() - began), status(m, 0)["delivered"] - after
finish(intake < 85 or lacks < 500, f"the tablet takes {intake:.0f} a second on a link of 100, and lacks {lacks}")
