"""The one tablet that has a stranded batch of 500 has a bit flipped in its newest packet. All 500 must be recovered."""
import json
import random

from common import SLOT, level, names, promote, publish, seat, site, slots, stop
from stage import finish, flip, until

m = seat(site(6, 3))
m.split([0, 1, 2])
publish(m, 0, "stranded")
publish(m, 0, "second")
batch = "".join(f"west level {random.random()}\n" for _ in range(500))
assert json.load(m.ask(0, "/v1/updates/batch", batch, {"Idempotency-Key": "west"}))[-1]["verdict"] == "accepted"
level(m, 0, 1, 2)
stop(m, 0, 1, 2)
promote(m, 3)
publish(m, 3, "east")
flip(m.log(1) + "/000000000000.seg", max(slots(m, 1)) * SLOT + 30)
m.split()
m.start(1)
assert until(lambda: "stranded" in names(m, 3), 60), "nothing was recovered"
finish(until(lambda: names(m, 3).count("west") == 500, 40), f"{names(m, 3).count('west')} of 500 accepted readings were recovered")
