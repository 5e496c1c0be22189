"""A reading expires after 15 s. A tablet that has it is cut off for 25 s, and is then restarted.

The reading should stay out of its state. `control` leaves out the restart."""
import time

from scenes import begin
from common import level, must, site, stop
from stage import CONTROL, finish, until

m = begin(site(4))
must(m, 0, "publish", "--subject", "gauges/weir", "--expires", "15s", "level 2")
level(m, 0, 3)
time.sleep(2)
m.split([3])
time.sleep(25)
assert "level 2" not in must(m, 3, "state")
if not CONTROL:
    stop(m, 3)
    m.start(3)
    assert until(lambda: m.status(3)["name"], 30)
after = m.cli("state", "--node", m.api(3))
finish(after.returncode != 0 or "level 2" not in after.stdout, f"`state` exits {after.returncode}, and prints {after.stdout!r}")
