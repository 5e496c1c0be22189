"""The post is off. A bridge on the broker's machine takes 20 readings and is stopped, and its folder is lost.

The broker, which survives, should still have them. `control` keeps the folder."""
import shutil
import time

from scenes import begin
from common import site
from gear import Broker, mqtt, sense, stream
from stage import CONTROL, HOME, accepting, finish, until


def published() -> int:
    return len({body for body in stream(m) if b"gauges/weir" in body})


m = begin(site(3))
Broker()
bridge = mqtt(m, "--topic", "gauges/#")
m.kill(0)
sense(("gauges/weir", f"level-{i}") for i in range(20))
time.sleep(3)
bridge.stop()
if not CONTROL:
    shutil.rmtree(f"{HOME}/state")
m.start(0)
accepting(m)
mqtt(m, "--topic", "gauges/#")
finish(until(lambda: published() == 20, 20), f"{published()} of 20 readings are published")
