#!/usr/bin/env python3
"""Promise: cli.md, following a log: "You can stop or kill the command", "Every line is then published once"; T26, T35.
Steps: a station still runs 89f110f's `publish --follow gauges.log` (no --key) on a site that is upgraded already. The site splits, and the post accepts ten more lines.
The command is killed before it next saves its position. The spare is promoted, and the station starts again with the new release, which goes to the spare. The split heals.
Expected: each line once. Happens: those ten go out again under the new default key, and the branch brings them a second time under the old.
control: the first run is of the new release too."""
import collections
from common import *
m = site(6, spares=[3])
m.start(*m.nodes), accepting(m), seated(m, 0, 3)
def log(first, end):
    with open(f"{HOME}/gauges.log", "a") as file:
        file.writelines(f"line-{i} 2030-01-31T09:00:{i:02}Z level {i}\n" for i in range(first, end))
follow = lambda program, n=0: spawn(program, "publish", "--follow", "gauges.log", "--node", m.api(n), stdout=sp.DEVNULL, stderr=open(f"{HOME}/said", "a"),
                               env={**os.environ, "HOME": HOME, "XDG_STATE_HOME": f"{HOME}/state"})
earlier = BIN if CONTROL else FIFTH
log(0, 10), (first := follow(earlier)), reach(m, 10, *m.nodes), time.sleep(1), first.terminate(), first.wait()
m.split([0, 1, 2]), time.sleep(8)
if not m.status(0)["accepting"]:  # its panel was in the east
    m.promote(0, wait=30), time.sleep(1.5)
(first := follow(earlier)), time.sleep(1), log(10, 20), reach(m, 20, 0), first.kill(), first.wait()
m.promote(3, wait=30), accepting(m, 3), log(20, 30), follow(BIN, 3)
assert until(lambda: "line-29" in names(m, 3), 40), open(f"{HOME}/said").read()
m.split()
assert until(lambda: calm(m) and not time.sleep(5) and calm(m), 60)
seen = collections.Counter(names(m, 4))
twice = [k for k in seen if seen[k] > 1]
finish(len(seen) == 30 and not twice, f"{len(seen)} of 30 lines came, and these twice: {twice}; the command said {open(f'{HOME}/said').read()!r}")
