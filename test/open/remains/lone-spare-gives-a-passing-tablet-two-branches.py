"""A replaced post is alone, and renumbers its branch. A tablet leaves the working post, spends a minute beside that one, and returns.

Its reader should get the working post's order once, and no notice. `control` keeps the tablet away from everybody."""
import time

from scenes import begin, post
from common import level, names, promote, site
from stage import CONTROL, Reader, bulk, finish, until

m = begin(site(8, 3, padded=True))
m.split([0, 1, 2])
bulk(m, "west", 5)
promote(m, 3)
post(m, 3, "east")
level(m, 3, 7)
m.split([0, 7], [1, 2])  # tablet 7 brings the news
assert until(lambda: m.status(0)["term"] > 1, 30)
m.split([0], [7], [1, 2])
assert until(lambda: "west-4" in names(m, 0), 90), m.status(0)["reason"]
post(m, 3, "evacuate", subject="orders/1", urgent="true")
level(m, 3, 6)
reader = Reader(m, 6, "--cross-branch")
m.split(*([[0], [6]] if CONTROL else [[0, 6]]), [7], [1, 2])
until(lambda: reader.notices, 60)
time.sleep(3)
m.split([0], [7], [1, 2])
assert until(lambda: m.status(6)["term"] == m.status(3)["term"] and "evacuate" in names(m, 6), 60)
time.sleep(5)
times = sum(name == "evacuate" for _, name, _ in reader.got)
finish(not reader.notices and times == 1, f"the reader got {len(reader.notices)} branch notices, and the order {times} times")
