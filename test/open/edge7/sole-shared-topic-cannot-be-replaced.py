#!/usr/bin/env python3
"""mqtt.md: "Change a shared subscription: Remove it in one start, and add the new one in the next."

A bridge's only topic is $share/all/g/+. It is started with another topic in its place, and then with $share/all/g/# as well.
Expected: it subscribes. Happens: it exits, refusing the change, at every start. `control` has the other topic from the first."""
from gear import *
m, broker = site(), Broker()
mqtt(m, "--topic", "$share/all/g/+", *["--topic", "z"] * CONTROL).stop(), mqtt(m, "--topic", "z").stop()
for _ in range(2):
    b = Bridge(m, "mqtt", "--topic", "z", "--topic", "$share/all/g/#")
    until(lambda: "subscribed" in b.said() or b.proc.poll() is not None, 30)
    if b.proc.poll() is None: break
finish(b.proc.poll() is None, b.said())
