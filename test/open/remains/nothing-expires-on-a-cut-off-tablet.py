"""A reading expires after 10 s, and a tablet that has it is cut off for 40.

Its `state` should leave the reading out, or fail. `control` keeps it in reach."""
import time

from scenes import begin
from common import level, must, site
from stage import CONTROL, finish

m = begin(site(4))
must(m, 0, "publish", "--subject", "gauges/weir", "--expires", "10s", "level 2")
level(m, 0, 3)
if not CONTROL:
    m.split([3])
time.sleep(40)
done = m.cli("state", "--node", m.api(3))
finish(done.returncode or "level 2" not in done.stdout, f"`state` exits {done.returncode}, prints {done.stdout!r}, and says {done.stderr!r}")
