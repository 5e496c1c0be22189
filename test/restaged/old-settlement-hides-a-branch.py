"""Two tablets have a stranded photo, and each has lost another block. The one with its start returns, the post restarts, and the other returns.
The photo must be recovered."""
import json
import random
import time

from common import SLOT, level, names, promote, publish, ruin, seat, site, status, stop
from stage import accepting, finish, until

m = seat(site(6, 3, padded=True))
m.split([0, 1, 2])
photo = (b"photo " + random.Random(1).randbytes(1 << 19).hex().encode())[:1 << 20]
assert json.load(m.ask(0, "/v1/updates", photo, {"Idempotency-Key": "photo"}, timeout=60))["verdict"] == "accepted"
publish(m, 0, "after")
level(m, 0, 1, 2)
stop(m, 0, 1, 2)
ruin(m, 1, 768, length=64 * SLOT)
ruin(m, 2, 256, length=64 * SLOT)
promote(m, 3)
publish(m, 3, "east")
m.split()
m.start(1)
assert until(lambda: "after" in names(m, 3) and not status(m, 3)["stranded_branches"], 60), "the rest of the branch did not come"
assert "photo" not in names(m, 3), "one tablet had all of the photo"
time.sleep(5)
stop(m, 3)
m.start(3)
accepting(m, 3)
m.start(2)
level(m, 3, 1, 2)
finish(until(lambda: "photo" in names(m, 3), 45), f"the stream has {names(m, 3)}")
