#!/usr/bin/env python3
"""api.md, Late updates: `superseded` means "Its subject has had a later value or removal". Many at once: updates left out "come as late ones".

A road is "open". Later a new publisher sends its updates 1 and 3, and then 2, which closes the road.
Expected: the road is closed, or the update is refused, as at 89f110f.
Happens: it is accepted, but marked superseded by a value from before its publisher existed, and the state stays "open".
`control` sends them in order."""
from common import *

m = site(3)
m.start(*m.nodes), accepting(m), say(m, 0, "road", "open"), time.sleep(1)
updates, answers = [("a", "1"), ("road", "closed"), ("b", "3")], {}
for sent in (0, 1, 2) if CONTROL else (0, 2, 1):
    def answered() -> bool:
        answers[sent] = offer(m, 0, f"format=labelled&publisher=g&sent={sent}" + "&skips=true" * (sent == 2), labelled(*updates[sent]))[0]
        return "retry_after_s" not in answers[sent]
    assert until(answered, 30), answers
level(m, 0, 1)
road = state(m, 1)[0]["road"]
finish(road == "closed" or answers[1]["verdict"] == "refused", f"the closure was {answers[1]['verdict']}, and the state has {road!r}")
