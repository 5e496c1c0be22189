#!/usr/bin/env python3
"""M5, M26, M40: an urgent update sounds until the crew acknowledges it, and the post lists who has.

The post marks a ford as passable (routine, with a subject), and withdraws that urgently. The crew acknowledges. Later the ford is marked
again, and is withdrawn urgently again. There is no fault and no split.
Expected: the second withdrawal sounds. Happens: it is never shown, and the map acknowledges it to the post by itself.
`control` gives the second marking another subject."""
from screens import *

m = site()
boat = Map(m, 1)
for subject in "fords/mill", "fords/mill" + "2" * CONTROL:
    publish(m, point("ford is passable"), f"subject={subject}")
    assert until(boat.drawn, 10) and not boat.alerts()
    seq = publish(m, "", f"subject={subject}&remove=true&urgent=true")["seq"]
    assert until(lambda: not boat.drawn(), 10)
    panel = until(boat.panel, 10)
    if seq == 2:
        assert panel
        boat.acknowledge(), time.sleep(3)
finish(panel, f"after the second urgent removal the panel has {panel}; nobody tapped, and the post lists {m.ask(0, f'/v1/orders/{seq}').read().decode()[:500]}")
