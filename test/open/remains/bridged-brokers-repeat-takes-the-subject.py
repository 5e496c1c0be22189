"""A gateway's broker is bridged to the site's. It has a retained order, and a later one that is not retained. The site's broker restarts.

The state should keep the later order. `control` retains neither."""
import subprocess
import time

from scenes import begin, held
from common import site
from gear import Broker, listening, mqtt, quiet
from stage import CONTROL, HOME, finish, spawn, until


def give(topic: str, order: str, *flags: str) -> None:
    subprocess.run(["mosquitto_pub", "-p", "1884", "-q", "1", "-t", topic, "-m", order, *flags], check=True)
    assert until(lambda: order in held(m, 0, f"mqtt/{topic}")[0], 40)


m = begin(site(3))
broker = Broker()
mqtt(m, "--urgent-topic", "orders/#")
with open(f"{HOME}/gateway.conf", "w") as settings:
    settings.write("user root\nlistener 1884 127.0.0.1\nallow_anonymous true\n"
                   "connection site\naddress 127.0.0.1:1883\ncleansession false\nrestart_timeout 1\ntopic orders/# out 1\n")
spawn("mosquitto", "-c", settings.name, stderr=subprocess.DEVNULL)
assert until(lambda: listening(1884), 20)
time.sleep(3)
give("orders/north", "evacuate", *["-r"] * (not CONTROL))
give("orders/north", "return")
broker.stop()
broker.start()
time.sleep(5)
give("orders/south", "last")
quiet(m)
text, _ = held(m, 0, "mqtt/orders/north")
finish("return" in text, f"the state has {text}")
