"""While the post is down, the gauge writes 70,000 lines and starts two new files. The runbook's command must publish every line once, in order."""
import time

from common import names, site, stop
from feeds import follow, rotate, write
from stage import accepting, finish, until

LINES = 71200

m = site(3)
m.start(*m.nodes)
accepting(m)
follow(m)
write(0, 100)
assert until(lambda: m.status(0)["delivered"] == 100, 60)
stop(m, 0)
for first, count in (100, 70000), (70100, 1000):
    write(first, count)
    time.sleep(3)
    rotate()
write(71100, 100)
time.sleep(3)
m.start(0)
until(lambda: m.status(1)["delivered"] >= LINES, 100)
got = names(m, 1)
finish(got == [f"gauge-{n}" for n in range(LINES)], f"{len(got)} of {LINES} lines were published")
