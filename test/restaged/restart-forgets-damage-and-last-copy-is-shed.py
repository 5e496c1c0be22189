"""The post finds damage, and restarts. The only good copy is on a small tablet, which returns and must shed. The update must not be lost."""
import time

from common import level, read, ruin, site, stop
from stage import SEG, accepting, bulk, finish, segments, until

BAD = 5000
m = site(4, padded=True, tablets=("--quota", "40MB"))
m.start(*m.nodes)
accepting(m)
bulk(m, "a", SEG + 500)
level(m, 0, 1, 2, 3)
assert until(lambda: not m.status(3)["history_missing"], 30)
time.sleep(16)  # for a roll: the others keep a copy for a silent tablet that they do not know to be small
stop(m, 3)
bulk(m, "b", 2 * SEG)
assert until(lambda: 0 not in segments(m, 1) + segments(m, 2), 30), "the other tablets did not shed"
ruin(m, 0, BAD, 500, 8)
read(m, 0, BAD + 1, 1, patience=2)
assert m.status(0)["counters"]["damaged_packets"] == 1 and m.status(0)["history_missing"] == 1, "the post did not find the damage"
stop(m, 0)
m.start(0)
accepting(m)
m.start(3)
until(lambda: m.status(3)["delivered"] >= 3 * SEG + 500 and 0 not in segments(m, 3), 40)
got = until(lambda: any("seq" in u for u in read(m, 0, BAD + 1, 1, patience=5)), 25)
finish(got, f"update {BAD + 1} is read at the post: {got}; tablets with its segment: {[n for n in (1, 2, 3) if 0 in segments(m, n)]}")
