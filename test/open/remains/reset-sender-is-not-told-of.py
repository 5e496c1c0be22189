"""A sender writes an event to `cot-in`, and resets its connection.

The bridge should say that events may be lost. `control` runs the seventh release's."""
import socket
import struct
import time

from scenes import begin
from common import site
from gear import cot_in, event, uids
from stage import BIN, CONTROL, beside, finish, until

m = begin(site(3))
m.binary = beside("ab9c3f1") if CONTROL else BIN
bridge = cot_in(m)
with socket.create_connection(("127.0.0.1", 8087)) as sender:
    sender.sendall(event("boat"))
    assert until(lambda: uids(m)["boat"], 20)
    sender.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
time.sleep(3)
bridge.stop()
finish("was reset" in bridge.said(), f"the bridge said {bridge.said()!r}")
