#!/usr/bin/env python3
"""O18, O8. A split; the old post accepts 300 updates, then is left alone with an unaccepted tail. While the branch comes back, its disk is emptied.
Expected: once all accepted updates are back, no warning says that accepted packets are lacking. `control` leaves its disk alone."""
from common import *
m = site(6, [3], rate=0, compress=False)
m.start(*m.nodes), accepting(m), bulk(m, "before", 10), level(m, 0, *m.nodes)
m.split([0, 1, 2]), m.promote(3), bulk(m, "west", 300), level(m, 0, 1, 2), m.split([0], [1, 2])
aside(lambda: m.ask(0, "/v1/updates/batch", lines("tail", 0, 200), {"Idempotency-Key": "tail"}, 60).read())
accepting(m, 3), post(m, 3, "east"); m.links = dict.fromkeys(m.links, 20); m.split()
assert until(lambda: m.status(3)["stranded_branches"] and m.status(0)["stranded_branches"], 20)
time.sleep(1)
if not CONTROL: m.kill(0), shutil.rmtree(m.log(0)), m.start(0)
m.links = dict.fromkeys(m.links, 2000); m.shape()
assert until(lambda: sum(n.startswith("west") for n in names(m, 3)) == 300, 30)
clear = until(lambda: not m.status(3)["warnings"] and not m.status(3)["stranded_branches"], 20); time.sleep(4)
out = m.cli("export", m.dir(3), f"{HOME}/stick")
finish(not m.status(3)["warnings"] and not out.returncode, f"all 300 are back; warnings {m.status(3)['warnings']}; export exits {out.returncode}")
