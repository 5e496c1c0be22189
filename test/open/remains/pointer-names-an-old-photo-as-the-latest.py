"""A camera sends "online", a photo of 1.2 MB, and then two of 200 KB.

The state should no longer call the first photo the latest. `control` makes that one 200 KB too."""
from scenes import begin, held
from common import site
from gear import Broker, mqtt, quiet, sense
from stage import CONTROL, finish

m = begin(site(3))
Broker()
mqtt(m, "--topic", "cameras/#")
for message in "online", "a" * (200_000 if CONTROL else 1_200_000), "b" * 200_000, "c" * 200_000:
    sense([("cameras/weir", message)])
    quiet(m)
text, _ = held(m, 0, "mqtt/cameras/weir")
assert text
finish("the file" not in text, f"the state says {text}")
