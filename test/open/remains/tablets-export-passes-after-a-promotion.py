"""The post and two tablets accept 60 updates in a split, and lose power. The spare is promoted, and a tablet of its side is exported.

`export` or `read` should fail, since the record lacks those 60. `control` exports the spare."""
import time

from scenes import two_sides
from common import level, promote
from stage import CONTROL, HOME, bulk, finish

m = two_sides()
bulk(m, "west", 60)
m.kill(0, 1, 2)
promote(m, 3)
bulk(m, "east", 10, 3)
level(m, 3, 4)
time.sleep(4)
export, record = m.cli("export", m.dir(3 if CONTROL else 4), f"{HOME}/stick"), m.cli("read", f"{HOME}/stick")
finish(export.returncode or record.returncode, f"the record has {len(record.stdout.splitlines())} of 80 updates; export exits {export.returncode}")
