#!/usr/bin/env python3
"""Promise M3. A bridge gets another topic, and is killed while it publishes the 3,000 readings that waited in its earlier session.
It is started again with another folder. Expected: each reading once. Happens: those that were on their way come twice. `control` keeps the folder."""
import os, sys
sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)))
from gear import *
m, broker, flags = site(3, rate=300, padded=True), Broker(), ["--topic", "gauges/#", "--topic", "pumps/#"]
assert mqtt(m, *flags[:2]).stop() == 0
sense(("gauges/1", f"r{i} ".ljust(900, "x")) for i in range(3000))
bridge = mqtt(m, *flags)
assert until(lambda: m.status(0)["delivered"] > 300, 30)
m.kill(1, 2, how=signal.SIGSTOP), time.sleep(1), bridge.stop(signal.SIGKILL), m.kill(1, 2, how=signal.SIGCONT), accepting(m)
mqtt(m, *flags, state="state" if CONTROL else "other"), quiet(m, still=7)
got = readings(m)
finish(len(got) == 3000 and not twice(got), f"{len(got)} of 3000 readings are published, {twice(got)} twice")
