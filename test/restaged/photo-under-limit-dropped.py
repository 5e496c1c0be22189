"""A camera sends a photo of 800,000 bytes over MQTT at QoS 1. It must be in the stream."""
import base64
import pathlib
import random
import subprocess

from common import site
from stage import BIN, HOME, accepting, finish, spawn, until

m, log = site(3), pathlib.Path(f"{HOME}/bridge.log")
pathlib.Path(f"{HOME}/broker.conf").write_text("user root\nlistener 1883 127.0.0.1\nallow_anonymous true\nmax_queued_messages 0\n")
spawn("mosquitto", "-c", "broker.conf", stderr=subprocess.DEVNULL)
m.start(*m.nodes)
accepting(m)
spawn(BIN, "bridge", "mqtt", "--node", m.api(0), "--state", "state", "--topic", "cameras/#", stderr=log.open("w"))
assert until(lambda: "subscribed" in log.read_text(), 30), log.read_text()
photo = b"\xff\xd8" + random.Random(1).randbytes(799_998)
for message in photo, b"after":
    subprocess.run(["mosquitto_pub", "-h", "127.0.0.1", "-q", "1", "-t", "cameras/weir", "-s"], input=message, check=True)


def published() -> bytes:
    count = m.status(0)["delivered"]
    return b"".join(body for _, body, _ in m.updates(0, 1, count)) if count else b""


assert until(lambda: b'"text":"after"' in published(), 60), "the message after the photo did not come"
finish(came := photo in published() or base64.b64encode(photo) in published(), f"the photo is in the stream: {came}")
