"""One command says "open" at a promoted spare, which dies, and then "closed". The post is promoted. The state must end with "closed"."""
import select
import subprocess
import time

from common import level, names, promote, seat, site, state, stop
from stage import BIN, accepting, finish, spawn, until

m = seat(site(8, 1))
stop(m, 0)  # in its first term, the post of 89f110f refuses a publisher whose first update it lacks
m.start(0)
accepting(m)
level(m, 0, *m.nodes)
m.split([1, 2, 7])
promote(m, 1)
command = spawn(BIN, "publish", "--node", f"{m.api(0)},{m.api(1)}", "--subject", "bridge-4", "--patience", "0",
                stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
command.stdin.write(b"open\n")
assert command.stdout.readline() and until(lambda: "open" in names(m, 2), 10)
m.kill(1)
command.stdin.write(b"closed\n")
select.select([command.stdout], [], [], 90)  # it may wait for the promotion, rather than turn back to a lower term
promote(m, 0, rank=2)
assert command.stdout.readline() and until(lambda: state(m, 5).get("bridge-4") == "closed", 20)
m.split()
assert until(lambda: all({"open", "closed"} <= set(names(m, n)) for n in (0, 2, 5)), 60)
time.sleep(3)
seen = {state(m, n).get("bridge-4") for n in (0, 2, 5)}
finish(seen == {"closed"}, f"the state on the post and two tablets has {seen}")
