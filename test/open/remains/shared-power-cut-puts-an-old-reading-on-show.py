"""A broker saves with a reading waiting. The bridge publishes that, a photo of 9 MB and a newer reading, and both programs lose power.

The state should keep the newer reading. `control` leaves out the photo."""
import signal
import time

from scenes import begin, held
from common import site
from gear import Broker, mqtt, quiet, sense
from stage import CONTROL, finish, until

TOPICS = "--topic", "gauges/#", "--topic", "cameras/#"
m = begin(site(3))
broker = Broker(autosave=1800)
mqtt(m, *TOPICS).stop()
sense([("gauges/4", "1 m")])
broker.save()
bridge = mqtt(m, *TOPICS)
assert until(lambda: "1 m" in held(m, 0, "mqtt/gauges/4")[0], 30)
if not CONTROL:
    sense([("cameras/weir", "x" * 9_000_000)])
    bridge.says("has been put as the file", 60)
sense([("gauges/4", "2 m")])
assert until(lambda: "2 m" in held(m, 0, "mqtt/gauges/4")[0], 30)
time.sleep(3)
bridge.stop(signal.SIGKILL)
broker.stop(signal.SIGKILL)
broker.start()
mqtt(m, *TOPICS)
sense([("gauges/5", "last")])
assert until(lambda: held(m, 0, "mqtt/gauges/5")[0], 40)
quiet(m)
text, _ = held(m, 0, "mqtt/gauges/4")
finish("2 m" in text, f"the state has {text}")
