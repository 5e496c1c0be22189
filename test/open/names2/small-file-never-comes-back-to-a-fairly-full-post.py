#!/usr/bin/env python3
"""T25, T26; the brief: "Every node that stays connected to a copy holder eventually gets every accepted packet."

The losing side of a split puts a plan of 3 bytes. The winner's disk of 400 MiB has 38 MiB free, and it accepts updates.
Expected: the plan comes back, as at 89f110f.
Happens: it never does. Every tablet gives the old plan, `Stranded` stays with no reason, and `export` fails.
`control` leaves 100 MiB free."""
from common import *

m = site(6, [3])
own_disk(m, 3, 400), m.start(*m.nodes), accepting(m), must(m, 0, "file", "put", make("plan", b"old")), two_posts(m)
must(m, 0, "file", "put", make("plan", b"new")), say(m, 3, "road", "open")
disk = os.statvfs(m.dir(3))
shell("fallocate", "-l", disk.f_bavail * disk.f_frsize - (100 if CONTROL else 38) * 2**20, m.dir(3) + "/other")
m.split(), recovered(m, 90), filler(m, 3, 1000)
data, export = get(m, 1, "plan")[0], m.cli("export", m.dir(3), HOME + "/stick")
finish(data == b"new", f"the post took 1,000 more updates; a tablet of the losing side gives {data!r}; stranded_branches {m.status(3)['stranded_branches']}, warnings {m.status(3)['warnings']}; export exits {export.returncode}")
