"""The post and its panel lose power, and 20 updates are offered at a spare, which may take over or wait. The power returns,
last to the tablet that reaches the rest. An order at the post must get an unused number."""
import itertools
import subprocess
import time

from common import names, seat
from stage import BIN, finish, lines, mesh, spawn, until

pairs = [*itertools.combinations(range(5), 2), (4, 5), (4, 6), *itertools.combinations(range(5, 10), 2)]
m = seat(mesh(10, pairs, spares=[5], flags=dict.fromkeys(range(10), ["--max-links", "8"])))
m.kill(*range(5))
offer = ["timeout", "40", BIN, "publish", "--node", m.api(5), "--patience", "0"]
used = max(map(int, subprocess.run(offer, input=lines("reading", 0, 20), capture_output=True, text=True).stdout.split()), default=1)
command = spawn(BIN, "publish", "--node", m.api(0), "--patience", "1m", "order", stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
m.start(0, 1, 2, 3)
assert until(lambda: m.status(0)["name"], 10)
time.sleep(2)
m.start(4)
got = int(command.stdout.readline())
assert until(lambda: "order" in names(m, 5), 60)
finish(got > used, f"numbers up to {used} were in use, and the order was accepted as {got}")
