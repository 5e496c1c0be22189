"""An urgent MQTT topic has "evacuate" retained, then "all clear" not retained, and then "evacuate" retained again.

The state should say "evacuate". `control` does not retain the last."""
from scenes import begin, held
from common import site
from gear import Broker, mqtt, quiet, sense
from stage import CONTROL, finish

m = begin(site(3))
Broker()
mqtt(m, "--topic", "gauges/#", "--urgent-topic", "orders/#")
for order, retain in ("evacuate", True), ("all clear", False), ("evacuate", not CONTROL):
    quiet(m)
    sense([("orders/all", order)], retain=retain)
assert quiet(m) >= 13
text, _ = held(m, 0, "mqtt/orders/all")
finish("evacuate" in text, f"the state has {text}")
