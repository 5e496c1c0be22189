#!/usr/bin/env python3
"""M5, M19, M41, M42. dispatch.md: an order "sounds on every tablet until it is acknowledged, expires or is cancelled"; "The crews get "CANCELLED:" and its words".
state.md: "An update that comes late never replaces a newer one, or brings back a subject that has gone."

In a split the spare takes over by itself, and publishes two orders and a road. It is then lost in the flood, so the operator revokes it, and runs
`tidecast republish`, as security.md says. Afterwards, at the post, the dispatcher cancels one order, a new order goes out on the other's subject,
and the road is closed. All three are accepted.
Expected: the crew gets "CANCELLED:", the new order sounds, and the road is closed.
Happens: none of them shows or sounds, on any map, and the old orders go on sounding. The state keeps the old values too.
`control` leaves out the revocation, so that the branch comes back by itself."""
from common import *

m = site(7, spares=[3], flags=dict.fromkeys(range(7), ["--max-links", "8"]))
post, crew, spare = maps(m, 0, 1, 3)
road = lambda name: json.dumps({"type": "Feature", "id": "b267", "properties": {"name": name}, "geometry": {"type": "Point", "coordinates": [5.05, 51.8]}})
publish(m, "first"), time.sleep(3)
m.split([0, 1, 2]), m.promote(3), take_over(m, 3)
spare.do("/dispatch/order", text="Cross at the east bridge")
publish(m, "--urgent", "--subject", "orders/sector-4", "Sector 4: hold your position", node=3), publish(m, "--subject", "roads/b267", road("open"), node=3)
m.kill(3), spare.stop()
if not CONTROL:
    assert m.cli("site", "revoke", "tablet-3", "--node", m.api(0)).returncode == 0
m.split()
if not CONTROL:
    assert until(lambda: m.status(0)["withheld"], 40) and m.cli("republish", "tablet-3", "--node", m.api(0)).returncode == 0
assert until(lambda: len(crew.panel()) == 2 and crew.drawn() and len(post.orders()) == 2, 60), crew.panel()
accepting(m, seconds=90)
post.do("/dispatch/cancel", target=next(o["key"] for o in post.orders() if "bridge" in o["text"]))
publish(m, "--urgent", "--subject", "orders/sector-4", "Sector 4: EVACUATE NOW")
last = publish(m, "--subject", "roads/b267", road("closed"))
assert until(lambda: crew.live() and crew.look()["seq"] >= last, 20)
shown = lambda: (crew.panel(), crew.drawn()["id b267"]["feature"]["properties"]["name"])
good = until(lambda: shown() == (["Sector 4: EVACUATE NOW", "CANCELLED: Cross at the east bridge"], "closed"), 10)
finish(good, "under Live the panel has %s, and the road is %r; " % shown() + f"the state's orders are {m.cli('state', '--node', m.api(1), 'orders/').stdout.splitlines()}")
