"""2,000 readings wait for the mesh. The bridge is killed, started, and stopped as soon as it has connected. Then it is started for good.

Each reading should come once. `control` leaves out the short run."""
import pathlib
import re
import signal
import time

import scenes  # noqa: F401
from gear import Bridge, Broker, mqtt, quiet, readings, sense, site, twice
from stage import CONTROL, HOME, accepting, finish, until

COUNT = 2000
m = site(3)
Broker()
bridge = mqtt(m, "--topic", "g/#")
[session] = re.findall(r"new session, (\S+):", bridge.said())


def connections() -> int:
    return pathlib.Path(HOME, "broker.log").read_text().count(f" as {session} (")


m.kill(1, 2)
sense(("g/weir", f"level-{i}") for i in range(COUNT))
time.sleep(4)
bridge.stop(signal.SIGKILL)
if not CONTROL:
    before, bridge, end = connections(), Bridge(m, "mqtt", "--topic", "g/#"), time.monotonic() + 30
    while connections() == before:
        assert time.monotonic() < end
        time.sleep(0.001)
    bridge.stop(signal.SIGTERM)
mqtt(m, "--topic", "g/#")
time.sleep(3)
m.start(1, 2)
accepting(m)
assert until(lambda: len(readings(m)) == COUNT, 60)
quiet(m)
repeats = twice(readings(m))
finish(repeats == 0, f"{repeats} of {COUNT} readings came twice")
