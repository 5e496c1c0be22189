"""Segment 0 is on the post and on a small tablet that is off. The post's disk dies, and a minute later the tablet returns. It must keep that copy."""
import time

from cards import Card, start_copied_site
from common import level, read, site, stop
from stage import SEG, accepting, bulk, feed, finish, segments, until

m = site(4, padded=True, tablets=("--quota", "40MB"))
card = Card(m, 0, 200)
start_copied_site(m)
bulk(m, "a", 2 * SEG - 100)
level(m, 0, 1, 2, 3)
assert until(lambda: not any(m.status(n)["history_missing"] for n in m.nodes), 60)
stop(m, 3)
last = bulk(m, "b", 200)[-1]
assert until(lambda: segments(m, 1) == segments(m, 2) == [1, 2], 30), "the other tablets did not shed"
live = feed(m, "live", 20)
time.sleep(1)
card.die()
assert until(lambda: m.status(0)["disk_trouble"], 20), "the post has not noticed"
live.kill()
time.sleep(60)
m.start(3)
assert until(lambda: m.status(3)["delivered"] >= last, 30), "the tablet did not catch up"
until(lambda: 0 not in segments(m, 3), 15)
m.kill(0)
card.replace()
m.start(0)
accepting(m, seconds=60)
got = sum("seq" in u for u in read(m, 0, 1, SEG, patience=20))
finish(got == SEG, f"with a new disk the post has {got} of the first {SEG} updates; the tablet has segments {segments(m, 3)}")
