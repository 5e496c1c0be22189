"""An MQTT bridge publishes a photo of 1.2 MB. A reading then waits for the post, and the bridge goes back to the seventh release.

A newer reading should stay in the state through the next upgrade. `control` leaves out the photo."""
import time

from scenes import begin, held
from common import site
from gear import Broker, mqtt, quiet, sense
from stage import BIN, CONTROL, accepting, beside, finish, until

TOPICS = "--topic", "gauges/#", "--topic", "cameras/#"
m = begin(site(3))
Broker()
bridge = mqtt(m, *TOPICS)
if not CONTROL:
    sense([("cameras/weir", "x" * 1_200_000)])
    bridge.says("has been put as the file", 60)
quiet(m)
m.kill(0)
sense([("gauges/4", "1 m")])
time.sleep(3)
bridge.stop()
m.start(0)
accepting(m)
m.binary = beside("ab9c3f1")
bridge = mqtt(m, *TOPICS)
m.binary = BIN
sense([("gauges/4", "2 m")])
assert until(lambda: "2 m" in held(m, 0, "mqtt/gauges/4")[0], 40)
bridge.stop()
mqtt(m, *TOPICS)
quiet(m, still=8)
text, _ = held(m, 0, "mqtt/gauges/4")
finish("2 m" in text, f"the state has {text}")
