#!/usr/bin/env python3
"""`prefix` (each update once). journal/bugs/value-comes-again-after-a-split proves a repeat unavoidable only while the first copy is out of reach.

Three sides, and every clock is right. One loser accepts "open" under a key, the winner accepts "closed", and the other loser takes a retry of "open".
A second subject has the losers the other way round. All three meet at once; with `staged` the losers meet first, so that one branch has both copies.
Expected: the winner's readers keep "closed", and get it once. Happens: the stale "open" comes as the newest, and then "closed" again. `control` has no retries."""
from common import *

m = site(9, [3, 6], flags={n: ["--no-takeover"] for n in range(9)})
m.start(*m.nodes), accepting(m), say(m, 0, "x", "y"), level(m, 0, *m.nodes), time.sleep(2)
m.split([0, 1, 2], [3, 4, 5]), m.promote(3), m.promote(6, 3), accepting(m, 3, 60), accepting(m, 6, 60), accepting(m, 0)
say(m, 0, "a", "open", "--key", "a"), say(m, 3, "b", "open", "--key", "b"), time.sleep(4)
say(m, 6, "a", "closed"), say(m, 6, "b", "closed"), time.sleep(4)
if not CONTROL:
    say(m, 3, "a", "open", "--key", "a"), say(m, 0, "b", "open", "--key", "b")
if "staged" in sys.argv:
    m.split([6, 7, 8]), time.sleep(20)
m.split()
assert recovered(m, 40, 6) and m.status(6)["accepting"] and until(lambda: m.status(6)["delivered"] >= 5, 20)
got = [(u["subject"], u["text"], *[k for k in ("recovered", "superseded", "again") if u.get(k)]) for u in stream(m, 6)[1:] if "subject" in u]
finish(not any("again" in u or u[1:] == ("open", "recovered") for u in got), f"the winner's readers got {got}")
