"""Three boats have small cards. The fourth tablet's is large, and goes read-only. Every node keeps running.

The post should accept 100,000 updates. `control` leaves the card writable."""
import subprocess

from scenes import begin
from common import site, status, stop
from stage import CONTROL, feed, finish, own_disk, until

m = site(5, padded=True)
for n, megabytes in (1, 56), (2, 56), (3, 56), (4, 900):
    own_disk(m, n, megabytes)
stop(begin(m), 4)
if not CONTROL:
    subprocess.run(["mount", "-o", "remount,ro", m.dir(4)], check=True)
m.start(4)
feed(m, "gauge", 2000)
accepted = 0
while accepted < 100_000 and until(lambda: status(m, 0)["delivered"] > accepted, 60):
    accepted = status(m, 0)["delivered"]
finish(accepted >= 100_000, f"{accepted} updates were accepted: {status(m, 0)['reason']}")
