#!/usr/bin/env python3
"""U2, U15. CHANGELOG: "A device that is enrolled again sends none of the old member's reports or acknowledgements."

A tablet is stolen under 89f110f. The thief queues an alarm and acknowledges an order. It is revoked, and the site is upgraded. The device is found, upgraded and enrolled under a new name.
Expected: nothing of the thief's is published or listed.
Happens: the alarm is published as the new crew's, and the acknowledgement is listed as theirs.
`control` runs the new release from the start."""
from common import *

m = mesh(5, whole(range(5)), binary=BIN if CONTROL else OLD)
os.environ["TIDECAST_NODE"] = m.api(0)
def run(*command: str) -> None: assert (done := m.cli(*command)).returncode == 0, done
up(m, *m.nodes), accepting(m), order(m, "Evacuate")
assert until(lambda: m.status(3)["delivered"] == 1, 30)
m.split([3])
must(m, 3, "/v1/orders/1/ack", b""), send(m, 3, b"thief: the dam has broken", "urgent=true"), stop(m, 3)
run("site", "revoke", "tablet-3"), time.sleep(2), stop(m, 0, 1, 2, 4)
m.binary = BIN
m.split(), up(m, 0, 1, 2, 4), accepting(m), run("site", "add", "boat-new")
os.remove(m.dir(3) + "/identity.key")
if m.cli("site", "install", "boat-new", m.dir(3)).returncode:
    finish(True, "the old member's folder is refused")
up(m, 3)
assert until(lambda: links(m, 3), 30)
leaked = until(lambda: "thief:" in words(m, 0), 15)
time.sleep(3)
listed = must(m, 0, "/v1/orders/1")["acknowledged"]
finish(not leaked and not listed, f"the stream has {words(m, 0)}; listed as having acknowledged: {listed}")
