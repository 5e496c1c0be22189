"""The mesh is idle, and a `cot-in` has been given an address at which no node runs. A unit sends it 50 positions.

The bridge should not say that the mesh is behind. `control` gives it the post's address."""
import time

from scenes import begin
from common import site
from gear import Bridge, event, send
from stage import CONTROL, finish

m = begin(site(3))
bridge = Bridge(m, "cot-in", node=0 if CONTROL else 9).says("taking events")
for i in range(50):
    send(event("boat", lat=51 + i / 100))
    time.sleep(0.3)
bridge.stop()
blame = [line for line in bridge.said().splitlines() if "the mesh is behind" in line]
finish(not blame, f"the bridge says {blame[:1]}")
