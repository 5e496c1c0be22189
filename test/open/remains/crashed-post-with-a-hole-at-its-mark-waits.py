"""The only tablets with the last ten updates go off. The post logs 20 more, crashes, and has damage on both sides of its mark.

It should accept again beside the other two tablets. `control` stops it cleanly."""
import subprocess
import time

from scenes import begin
from common import SLOT, ruin, site, stop
from stage import BIN, CONTROL, bulk, finish, lines, spawn, until

m = begin(site(5, padded=True))
bulk(m, "early", 90)
time.sleep(3)
m.split([3, 4])
bulk(m, "last", 10)
time.sleep(3)
m.kill(1, 2)
mark = m.status(0)["packets"]
tail = spawn(BIN, "publish", "--node", m.api(0), stdin=subprocess.PIPE, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
tail.stdin.write(lines("tail", 0, 20).encode())
tail.stdin.flush()
assert until(lambda: m.status(0)["packets"] == mark + 20, 5)
time.sleep(2)
tail.kill()
if CONTROL:
    stop(m, 0)
else:
    m.kill(0)
ruin(m, 0, mark - 3, length=6 * SLOT)
m.split()
m.start(0)
finish(until(lambda: m.status(0)["accepting"], 100), m.status(0)["reason"] or "the post accepts")
