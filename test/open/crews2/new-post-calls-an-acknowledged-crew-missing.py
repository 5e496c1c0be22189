#!/usr/bin/env python3
"""U36. CHANGELOG: "no restart, takeover or newer order takes one back. A list that may still be short says `gathering`."

A crew acknowledges 800 orders, all are confirmed, and it switches off. The post dies, and a spare three hops from the post's neighbours takes over. The dispatcher asks about the first order.
Expected: the crew is listed as having acknowledged, or the list says `gathering`.
Happens: after 30 s it is missing from a list that claims to be complete.
`control` has 50 orders."""
from common import *

COUNT = 50 if CONTROL else 800
m = mesh(7, whole(range(3)) + [(2, 3), (1, 3), (3, 4), (4, 5), (1, 6)], rate=200, spares=(5,))
up(m, *m.nodes), accepting(m)
m.cli("publish", "--urgent", "--node", m.api(0), input="".join(f"order {i}\n" for i in range(COUNT)))
assert until(lambda: m.status(6)["delivered"] == COUNT, 30)
for seq in range(1, COUNT + 1):
    must(m, 6, f"/v1/orders/{seq}/ack", b"")
assert until(lambda: confirmed(m, 6, COUNT - 16) and confirmed(m, 6, COUNT), 90)
assert must(m, 0, "/v1/orders/1")["acknowledged"] == ["tablet-6"]
stop(m, 6), time.sleep(6), m.kill(0), accepting(m, 5)
began, wrong = now(), 0
while not (lists := must(m, 5, "/v1/orders/1"))["acknowledged"] and wrong < 20 and now() < began + 120:
    wrong += not lists.get("gathering")
    time.sleep(1)
finish(not wrong and lists["acknowledged"], f"{wrong} answers called the crew missing with no `gathering`; after {now() - began:.0f} s the list has {lists['acknowledged']}")
