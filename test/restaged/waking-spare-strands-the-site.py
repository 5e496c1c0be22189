"""The spare and two more of the panel sleep. 20 updates are offered at the post, which may accept or wait.
The three wake. No accepted update may be undone."""
import signal
import subprocess
import time

from common import level, names, publish, stream
from stage import BIN, Reader, accepting, finish, lines, mesh, spawn, until

m, sleepers = mesh(8, [(a, b) for b in range(8) for a in range(b)], spares=[1]), [1, 2, 3]
m.start(0, 1, 2, 3, 4)
accepting(m)
publish(m, 0, "first")
assert until(lambda: all(len(m.status(n)["panel"] or ()) == len(m.status(n)["links"] or ()) == 4 for n in range(5)), 20)
time.sleep(3)
m.kill(*sleepers, how=signal.SIGSTOP)
m.split(sleepers)
m.start(5, 6, 7)
command = spawn(BIN, "publish", "--node", m.api(0), "--patience", "0", stdin=subprocess.PIPE, stdout=subprocess.DEVNULL, text=True)
command.stdin.write(lines("reading", 0, 20))
command.stdin.close()
assert until(lambda: m.status(5)["name"], 10)
reader = Reader(m, 5)
until(lambda: len(reader.got) == 21, 60)
time.sleep(15)
accepted = {name for _, name, _ in reader.got}
m.split()
time.sleep(1)
m.kill(*sleepers, how=signal.SIGCONT)
assert until(lambda: all(m.status(n)["delivered"] == 21 for n in m.nodes), 90)
level(m, 1, *m.nodes)
time.sleep(2)
assert names(m, 5) == ["first", *(f"reading-{i}" for i in range(20))], names(m, 5)
again = sum("recovered" in u and u["text"].split()[0] in accepted for u in stream(m, 5))
finish(not again and reader.proc.poll() is None, f"{again} of {len(accepted)} accepted updates were undone; subscribe said {reader.said()[-160:]!r}")
