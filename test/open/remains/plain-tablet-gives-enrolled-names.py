"""Tablet 1, which is on the panel, gets the call sign Heron, and tablet 5 takes its name.

A plain tablet's status should not list it as just tablet-1. `control` asks the post."""
import time

from scenes import begin
from common import level, must, site, status
from stage import CONTROL, finish

m = begin(site(6))
must(m, 0, "crew", "tablet-1", "--call-sign", "Heron")
must(m, 0, "crew", "tablet-5", "--call-sign", "tablet-1")
level(m, 0, *m.nodes)
time.sleep(5)
panel = status(m, 0 if CONTROL else 2)["panel"]
assert panel
finish("tablet-1" not in panel, f"the status gives the panel as {panel}")
