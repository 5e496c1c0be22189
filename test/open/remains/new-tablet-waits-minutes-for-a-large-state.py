"""A feed keeps 100,000 subjects up at 200 packets a second. After a million updates, a new tablet comes on a link of 600.

The state fills 6 s of that link, so `tidecast state` should end there within 30 s. `control` has 2,000 subjects.
It takes four minutes, so it runs only by name."""
import itertools
import random
import subprocess
import threading
import time

from scenes import post
from stage import BIN, CONTROL, accepting, finish, mesh, now, spawn, until

SUBJECTS = 2000 if CONTROL else 100_000


def positions() -> None:
    command = spawn(BIN, "publish", "--node", m.api(0), "--patience", "0", "--subject", "boats/", "--subject-from", "id",
                    stdin=subprocess.PIPE, stdout=subprocess.DEVNULL, text=True)
    rng, began = random.Random(1), now()
    for n in itertools.count():
        boat = rng.randrange(10 if rng.random() < 0.3 else SUBJECTS)
        command.stdin.write(f'{{"id":"b{boat}","lat":{50 + rng.random():.5f},"lon":{7 + rng.random():.5f},"n":{n}}}\n')
        if n % 200 == 0:
            command.stdin.flush()
            time.sleep(max(0, began + n / 6000 - now()))


m = mesh(4, [(0, 1), (0, 2), (1, 2), (2, 3)], flags={0: ["--min-rate", "300"]})
m.padded, m.links[2, 3] = False, 600
m.shape()
m.start(0, 1, 2)
accepting(m)
post(m, 0, "first")
threading.Thread(target=positions, daemon=True).start()
assert until(lambda: m.status(0)["delivered"] > 10**6, 300)
m.start(3)
assert until(lambda: m.status(3)["links"], 30)
reader = spawn(BIN, "state", "--node", m.api(3), stdout=subprocess.DEVNULL)
is_done = until(lambda: reader.poll() == 0, 30)
finish(is_done, f"the new tablet had the state within 30 s: {is_done}")
