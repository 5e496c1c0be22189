"""A nearly full card with the only copies of old segments turns read-only, the post is destroyed, and the card is mended.
It must keep and serve them."""
import itertools
import shutil
import subprocess
import time

from common import read, status, stop
from stage import SEG, accepting, bulk, feed, finish, mesh, own_disk, segments, until

SMALL, UPDATES = ["--quota", "40MB"], 6 * SEG - 100


def remount(how: str) -> None:
    subprocess.run(["mount", "-o", f"remount,{how}", m.dir(3)], check=True)


m = mesh(4, itertools.combinations(range(4), 2), flags={1: SMALL, 2: SMALL})
own_disk(m, 3, 127)
m.start(*m.nodes)
accepting(m)
bulk(m, "a", UPDATES)
assert until(lambda: (s := status(m, 3))["delivered"] >= UPDATES and not s["history_missing"], 60)
stop(m, 3)
assert segments(m, 3) == list(range(6)), segments(m, 3)
remount("ro")
m.start(3)
feed(m, "b", 100)
time.sleep(30)
before = segments(m, 3)
m.kill(0)
shutil.rmtree(m.log(0))
time.sleep(10)
remount("rw")
time.sleep(8)
gone = [s for s in before if not any(s in segments(m, n) for n in (1, 2, 3))]
unread = [s for s in before[:-1] if not any("seq" in u for u in read(m, 3, s * SEG + 1, 1, patience=3))]
finish(not gone and not unread, f"of the card's segments {before}, {gone} are on no disk, and {unread} cannot be read")
