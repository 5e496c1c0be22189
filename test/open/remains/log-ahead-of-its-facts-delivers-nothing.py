"""Under the seventh release, a tablet saves 300 updates, its disk fills, and the post restarts four times. The tablet is upgraded out of reach.

It should deliver its 300 updates. `control` leaves room on its disk."""
import os
import subprocess
import time

from scenes import begin
from common import level, site, status, stop
from stage import BIN, CONTROL, accepting, beside, bulk, finish, own_disk, until

m = site(4, maker=beside("ab9c3f1"))
m.binary = beside("ab9c3f1")
own_disk(m, 3, 64)
bulk(begin(m), "saved", 290)
level(m, 0, 3)
time.sleep(5)
disk, photos = os.statvfs(m.dir(3)), m.dir(3) + "/photos"
subprocess.run(["fallocate", "-l", str(disk.f_bavail * disk.f_frsize - 2_000_000 * CONTROL), photos], check=True)
for _ in range(4):
    stop(m, 0)
    m.start(0)
    accepting(m)
bulk(m, "after", 100)
level(m, 0, 3)
time.sleep(4)
m.split([3])
stop(m, 3)
os.remove(photos)
m.binary = BIN
m.start(3)
finish(until(lambda: status(m, 3)["delivered"] >= 300, 30), f"the tablet delivers {status(m, 3)['delivered']} updates")
