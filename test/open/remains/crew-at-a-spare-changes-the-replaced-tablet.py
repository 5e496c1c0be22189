"""Tablet 3 is renamed Heron, and a newly enrolled tablet takes its name. A spare with the earlier roster takes over, and sets that name off duty.

Heron should stay on duty. `control` gives the spare the new roster."""
import shutil
import time

from scenes import begin
from common import level, must, site
from stage import CONTROL, HOME, accepting, finish, until

m = site(5, 1)
shutil.copytree(m.dir(1), f"{HOME}/spare")  # out of the reach of `site add`
office = m.dir
m.dir = lambda n: f"{HOME}/spare" if n == 1 else office(n)
must(begin(m), 0, "site", "add", "tablet-5")
if CONTROL:
    m.kill(1)
    shutil.copy(f"{HOME}/site/roster.key", f"{HOME}/spare")
    m.start(1)
must(m, 0, "crew", "tablet-3", "--call-sign", "Heron")
assert until(lambda: m.cli("crew", "--node", m.api(0), "tablet-5", "--call-sign", "tablet-3").returncode == 0, 30)
level(m, 0, *m.nodes)
time.sleep(8)
m.kill(0)
accepting(m, 1, 60)
m.cli("crew", "--node", m.api(1), "tablet-3", "--off-duty")
heron = must(m, 1, "crew", "Heron")
finish("on duty" in heron, f"Heron is listed as {heron!r}")
