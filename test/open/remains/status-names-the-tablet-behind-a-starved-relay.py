"""A relay runs for 35% of each 0.6 s, and a healthy tablet is behind it.

The post's status should not name the healthy one alone as falling behind. `control` lets the relay run all the time."""
import time

from scenes import beside_a_starved_node
from common import status
from stage import CONTROL, finish

m = beside_a_starved_node(3, 0.6, 1 if CONTROL else 0.35)
wrong = 0
for _ in range(20):
    time.sleep(1)
    wrong += status(m, 0)["falling_behind"] == ["tablet-4"]
finish(wrong < 10, f"in {wrong} of 20 looks only the healthy tablet is named")
