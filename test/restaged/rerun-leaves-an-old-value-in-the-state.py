"""40 keyed readings are stranded. They are run again at a promoted spare, and the sides meet after the tenth. The state must keep the last."""
import subprocess
import time

from common import level, must, promote, publish, seat, site, state, stream
from stage import BIN, finish, spawn

m = seat(site(7, 3))
readings = [f"reading {i}\n" for i in range(1, 41)]
command = ["publish", "--subject", "gauges/altenahr", "--key", "day-3", "--patience", "0"]
m.split([0, 1, 2])
must(m, 0, *command, input="".join(readings))
promote(m, 3)
publish(m, 3, "open", "roads/b")
rerun = spawn(BIN, *command, "--node", m.api(3), stdin=subprocess.PIPE, stdout=subprocess.DEVNULL, text=True, bufsize=1)
for i, line in enumerate(readings):
    if i == 10:
        m.split()
    rerun.stdin.write(line)
    time.sleep(0.5)
rerun.stdin.close()
rerun.wait(60)
level(m, 3, *m.nodes)
got = [u for u in stream(m, 1) if u.get("subject") == "gauges/altenahr"]
assert [u["text"] + "\n" for u in got] == readings, [(u["text"][8:], "recovered" in u) for u in got]
seen = {state(m, n).get("gauges/altenahr") for n in m.nodes}
finish(seen == {"reading 40"}, f"{sum('recovered' in u for u in got)} of the 40 readings were recovered, and the state has {seen}")
