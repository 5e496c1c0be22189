"""An order with no subject is followed by 13,000 readings of 2,000 gauges. A new tablet then comes on a link of 40 packets a second.

Its map should ring within 30 s. `control` gives the order a subject."""
import json

from scenes import post
from common import must
from crews import Map
from stage import CONTROL, accepting, finish, mesh, now, until

m = mesh(4, [(0, 1), (0, 2), (1, 2), (2, 3)])
m.links[2, 3] = 40
m.shape()
m.start(0, 1, 2)
accepting(m)
post(m, 0, "Evacuate sector 4", urgent="true", **{"subject": "orders/1"} if CONTROL else {})
readings = "".join(json.dumps({"id": f"gauges/{i % 2000}", "levels": "x" * 950}) + "\n" for i in range(13000))
must(m, 0, "publish", "--subject-from", "id", input=readings)
m.start(3)
assert until(lambda: m.status(3)["links"], 30)
began = now()
screen = Map(m, 3)
until(screen.panel, 100)
finish(now() - began < 30, f"after {now() - began:.0f} s the map has {len(screen.panel())} alerts")
