"""A spare of a site of the first release accepts 10 updates out of reach, and gets no key from `site upgrade`. When it returns,
the post may not count 0 updates as withheld, and a tablet may not call it by its number."""
import os
import shutil

from common import await_split, level, must, promote, site, start_first_release_site, status
from stage import HOME, accepting, beside, bulk, finish, until


def warnings(n: int) -> str:
    return " ".join(status(m, n)["warnings"] or ())


m = site(6, 3, padded=True, maker=beside("fe4f3d9"))
os.mkdir(f"{HOME}/copy")
shutil.copy(f"{HOME}/site/site.key", f"{HOME}/copy")
start_first_release_site(m)
m.start(*m.nodes)
accepting(m)
bulk(m, "before", 20)
level(m, 0, *m.nodes)
m.split([3, 4, 5])
await_split(m, 3, 4, 5)
promote(m, 3)
bulk(m, "crew", 10, 3)
must(m, 0, "site", "upgrade", "--dir", "copy")
m.split()
assert until(lambda: (s := status(m, 0))["accepting"] and len(status(m, 1)["links"]) == 5 and (s["withheld"] or s["delivered"] == 30), 60)
finish(until(lambda: "(0 updates" not in warnings(0) and "#3" not in warnings(1), 10), f"the post says {warnings(0)!r}, and tablet 1 {warnings(1)!r}")
