#!/usr/bin/env python3
"""api.md, Late updates: "A retry is as old as its first copy". Every clock is right.

Three sides. One loser accepts "open" under a key, then the other accepts "closed", then the winner takes a retry of "open".
A second subject has the losers the other way round. All three sides meet at once.
Expected: both end at "closed". Happens: the branch that is read first has its "closed" marked as superseded. `control` has no retries."""
from common import *

m = site(9, [3, 6], flags={n: ["--no-takeover"] for n in range(9)})
m.start(*m.nodes), accepting(m), say(m, 0, "x", "y"), level(m, 0, *m.nodes), time.sleep(2)
m.split([0, 1, 2], [3, 4, 5]), m.promote(3), m.promote(6, 3), accepting(m, 3, 60), accepting(m, 6, 60), accepting(m, 0)
say(m, 0, "a", "open", "--key", "a"), say(m, 3, "b", "open", "--key", "b"), time.sleep(4)
say(m, 3, "a", "closed"), say(m, 0, "b", "closed"), filler(m, 0, 300, "west"), filler(m, 3, 300, "east"), time.sleep(4)
if not CONTROL:
    say(m, 6, "a", "open", "--key", "a"), say(m, 6, "b", "open", "--key", "b")
m.split()
assert recovered(m, 40, 6) and m.status(6)["accepting"] and until(lambda: m.status(6)["delivered"] == 605, 20)
got = state(m, 7)[0]
finish(got["a"] == got["b"] == "closed", f"the state has {got}: {[(u['subject'], u['text'], 'superseded' in u) for u in stream(m, 6)[1:] if 'subject' in u]}")
