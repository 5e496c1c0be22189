#!/usr/bin/env python3
"""U36, U40. receipts.md: `confirmed` says that a post has saved it; a tablet that is off is missing "unless it had acknowledged".

Under 89f110f a crew acknowledges another's SOS, which has a subject. The site is upgraded, and the acknowledgement is `confirmed`. The tablet is then switched off.
Expected: the post lists it as having acknowledged.
Happens: it is missing.
`control` gives the SOS no subject."""
from common import *

m = mesh(4, whole(range(4)), binary=OLD)
up(m, *m.nodes), accepting(m)
send(m, 1, b"SOS", "urgent=true" + "&subject=sos" * (not CONTROL))
assert until(lambda: call(m, 3, "/v1/orders/1/ack", b"")[0] == 200, 30)
stop(m, *m.nodes)
m.binary = BIN
up(m, *m.nodes), accepting(m)
assert until(lambda: confirmed(m, 3, 1), 40), "never confirmed"
stop(m, 3)
good = until(lambda: call(m, 0, "/v1/orders/1")[1].get("acknowledged") == ["tablet-3"], 35)
lists = must(m, 0, "/v1/orders/1")
finish(good, f"it was confirmed; acknowledged: {lists['acknowledged']}, missing: {lists['missing']}")
