#!/usr/bin/env python3
"""U35. storage.md: a node keeps room for acknowledgements on a full disk. CHANGELOG: logs "open as they are".

A tablet runs 89f110f, and another app fills its card. The site is upgraded. The post gives orders, and the crew acknowledges each.
Expected: each is acknowledged, as it is under either release alone.
Happens: they are refused with "no space left on device".
`control` runs the new release from the start."""
from common import *

m = mesh(4, whole(range(4)), binary=BIN if CONTROL else OLD)
own_disk(m, 3, 100), up(m, *m.nodes), accepting(m), bulk(m, "gauges", 5)
assert until(lambda: m.status(3)["delivered"] == 5, 30)
time.sleep(2)  # for the ballast
def fill() -> None: sp.run(f"cat /dev/zero >> {m.dir(3)}/video", shell=True, capture_output=True)
fill(), stop(m, *m.nodes), fill()
m.binary = BIN
up(m, *m.nodes), accepting(m)
for i in range(20):
    seq = order(m, f"order {i}")["seq"]
    assert list(m.updates(3, seq, 1))
    if not until(lambda: call(m, 3, f"/v1/orders/{seq}/ack", b"")[0] == 200, 25):
        finish(False, f"acknowledgement {i + 1} is still refused after 25 s: {call(m, 3, f'/v1/orders/{seq}/ack', b'')}; { {os.path.basename(p): os.path.getsize(p) for p in glob.glob(m.log(3) + '/ballast*')} }")
finish(True, "20 orders were acknowledged")
