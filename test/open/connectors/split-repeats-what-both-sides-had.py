#!/usr/bin/env python3
"""Promises M3, M7. A site splits, and the spare is promoted. The old post has taken a reading that its bridge never confirms, and each side's cot-in
is sent one event. The split heals. Expected: each once. Happens: each side has published both, and the old post's are recovered.
`control` sends them before the split."""
import os, sys
sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)))
from gear import *
m, broker, marker = site(6, spares=[3]), Broker(), event("marker", "b-m-p-s-m")
old = mqtt(m, "--topic", "gauges/#")
cot_in(m), cot_in(m, "--listen", "127.0.0.1:8089", node=3, state="spare")
if CONTROL:
    sense([("gauges/4", "level")]), send(marker), quiet(m)
m.split([0, 1, 2]), m.promote(3, wait=40), accepting(m, 3)
if not CONTROL:
    send(marker), send(marker, port=8089), quiet(m)
    m.split([0], [1, 2]), sense([("gauges/4", "level")]), time.sleep(1)
old.stop(signal.SIGKILL), m.split([0, 1, 2]), quiet(m)
mqtt(m, "--topic", "gauges/#", node=3, state="spare"), quiet(m, 3)
m.split(), quiet(m, 3, still=15)
readings, markers = (sum(word in body for body in stream(m, 3)) for word in (b'"level"', b'uid="marker"'))
finish(readings == markers == 1, f"the reading is in the stream {readings} times, and the event {markers}")
