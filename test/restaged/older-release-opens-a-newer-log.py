"""This release fills a tablet's log with updates that compress. The second release, started on that folder, must exit and say to upgrade."""
import pathlib

from cards import start_copied_site
from common import level, site, stop
from stage import HOME, beside, bulk, finish, until

m = site(3, maker=beside("70c0f8e"))
start_copied_site(m)
bulk(m, "a", 2000)
level(m, 0, 1)
stop(m, *m.nodes)
m.binary = beside("70c0f8e")
m.start(1)
if not until(lambda: m.procs[1].poll() is not None, 8):
    finish(False, "the older release runs on packets that it cannot read")
said = pathlib.Path(HOME, "1.log").read_text().splitlines()[-1]
finish("upgrade" in said, f"the older release exits: {said}")
