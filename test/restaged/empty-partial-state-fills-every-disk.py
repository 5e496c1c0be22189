"""A site has a hole, and the only value in its state expires. Once nothing is published, the post must make next to no packets."""
import time

from cards import start_copied_site
from common import SLOT, fill, level, must, ruin, site, status, stop
from stage import accepting, finish, own_disk, until

m = site(3)
own_disk(m, 0, 30)
start_copied_site(m)
fill(m, "a", 500)
level(m, 0, 1, 2)
stop(m, *m.nodes)
for n in m.nodes:
    ruin(m, n, 200, length=SLOT)
m.start(*m.nodes)
accepting(m, 0, 90)
assert until(lambda: "partial" in m.cli("state", "--node", m.api(0)).stderr, 90), "the state has no hole"
must(m, 0, "publish", "--subject", "boats/7", "--expires", "5s", "50.5 7.0")
fill(m, "b", 1100)
time.sleep(8)
fill(m, "c", 600)
before = status(m, 0)["packets"]
until(lambda: status(m, 0)["packets"] - before >= 2000, 60)
grown = status(m, 0)["packets"] - before
finish(grown < 2000, f"with nothing published, the log grew by {grown} packets")
