#!/usr/bin/env python3
"""U36, U40. receipts.md: "The post and its neighbours save every acknowledgement, and hand them to later posts"; a tablet that is off is missing "unless it had acknowledged".

The post gives an order and dies. A crew's spare stands in. That crew and another acknowledge, and both are `confirmed`. The post returns and has its role back while the spare is off.
Expected: it lists both as having acknowledged.
Happens: the spare's crew is missing.
`control` has the crews acknowledge before the post dies."""
from common import *

m = mesh(5, whole(range(5)), spares=(3,))
up(m, *m.nodes), accepting(m)
seq = order(m, "Evacuate")["seq"]
assert until(lambda: all(m.status(n)["delivered"] == seq for n in m.nodes), 30)
def acknowledge() -> None: assert until(lambda: all([confirmed(m, n, seq) for n in (3, 4)]), 30)
if CONTROL:
    acknowledge()
time.sleep(5)  # for the panel
m.kill(0), accepting(m, 3), acknowledge()
time.sleep(12)
stop(m, 3), up(m, 0), accepting(m, 0, 60)
good = until(lambda: call(m, 0, f"/v1/orders/{seq}")[1].get("acknowledged") == ["tablet-3", "tablet-4"], 35)
lists = must(m, 0, f"/v1/orders/{seq}")
finish(good, f"both were confirmed; acknowledged: {lists['acknowledged']}, missing: {lists['missing']}, gathering: {lists.get('gathering', False)}")
