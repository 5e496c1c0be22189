"""A reading expires after 10 s, and a tablet that has it is cut off for 40.

Its `state --watch` should say that the reading has gone. `control` keeps it in reach."""
import subprocess
import time

from scenes import begin
from common import level, must, site
from stage import BIN, CONTROL, finish, spawn

m = begin(site(4))
must(m, 0, "publish", "--subject", "gauges/weir", "--expires", "10s", "level 2")
level(m, 0, 3)
watcher = spawn(BIN, "state", "--watch", "--json", "--node", m.api(3), stdout=subprocess.PIPE, text=True)
if not CONTROL:
    m.split([3])
time.sleep(40)
watcher.terminate()
said = watcher.communicate()[0]
assert "level 2" in said
finish('"removed":true' in said, f"the watcher printed {said!r}")
