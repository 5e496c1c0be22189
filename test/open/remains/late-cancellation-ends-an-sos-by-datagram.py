"""A tracker's cancellation is held up on its connection. Its next SOS comes first, as a datagram.

The SOS should stand. `control` sends it over a second connection."""
import socket
import time

from scenes import begin
from common import must, site
from gear import alert, cancel, cot_in, send, uids
from stage import CONTROL, finish, until

m = begin(site(3))
cot_in(m, "--listen", "127.0.0.1:8087")
connection, held_up = socket.create_connection(("127.0.0.1", 8087)), cancel("tracker")
time.sleep(2)
if CONTROL:
    send(alert("tracker"))
else:
    socket.socket(type=socket.SOCK_DGRAM).sendto(alert("tracker"), ("127.0.0.1", 8087))
assert until(lambda: "tracker" in must(m, 0, "sos"), 30)
connection.sendall(held_up)
assert until(lambda: uids(m)["tracker-9-1-1"] == 2, 20)
time.sleep(3)
calls = must(m, 0, "sos")
finish("tracker" in calls, f"the post lists {calls!r}")
