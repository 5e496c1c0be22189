#!/usr/bin/env python3
"""state.md: "A spare that takes over goes on from the post's time, to within a few seconds."

The spare's clock is 70 s behind the post's, and stays so. It has heard the post's time, and saved its error. Nothing is published for 75 s. Post and spare lose power, and the spare starts again.
It takes over, and closes a road for 75 s. The post returns.
Expected: the road stays closed for 75 s. What happens: the stand-in goes by its slow clock, and the closure ends as soon as the post has the role back.
`control` publishes one update just before the power fails."""
from common import *

m = site(5, [1])
m.start(*m.nodes), accepting(m), shift(m.procs[0], 70), put(m, 0, "first"), time.sleep(75)
CONTROL and put(m, 0, "second"), time.sleep(2)
assert m.status(1)["takeover"]
m.kill(0, 1), m.start(1), accepting(m, 1, 60)
error, sent = time_of(m, 1, put(m, 1, "closed", "?subject=road&expires=75s")) - time.time() - 70, now()
m.start(0), time.sleep(0.5), shift(m.procs[0], 70), accepting(m, 0, 45), put(m, 0, "back"), level(m, 0, *m.nodes), time.sleep(2)
have = [n for n in m.nodes if "road" in values(m, n)]
assert now() - sent < 60
finish(len(have) == 5, f"the stand-in's time was {error:.0f} s out; {now() - sent:.0f} s into a closure of 75 s, {len(have)} of 5 nodes have it")
