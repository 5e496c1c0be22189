"""An update is recovered, and that copy is then damaged on all in reach of a new post. A second holder of its branch returns. It must come once."""
import time

from common import level, names, promote, publish, ruin, seat, site, slots, stop, stream
from stage import bulk, finish, until

m = seat(site(7, 3, 6, padded=True))
m.split([0, 1, 2])
publish(m, 0, "stranded order")
level(m, 0, 1, 2)
stop(m, 0, 2, 6)
promote(m, 3)
bulk(m, "east", 100, 3)
m.split()
assert until(lambda: "stranded" in names(m, 3), 60)
bulk(m, "later", 200, 3)
level(m, 3, 1, 4, 5)
stop(m, 1, 3, 4, 5)
at = next(n for n, raw in slots(m, 4).items() if b"stranded order" in raw)
for n in 4, 5:
    ruin(m, n, at)
m.start(4, 5, 6)
promote(m, 6)
m.start(2)
level(m, 6, 2)
time.sleep(15)
m.start(1)
level(m, 6, 1)
assert until(lambda: not m.status(6)["history_missing"] and not m.status(6)["stranded_branches"], 60)
numbers = [u["seq"] for u in stream(m, 6) if u.get("text") == "stranded order"]
finish(len(numbers) == 1, f"the stranded update has the numbers {numbers}")
