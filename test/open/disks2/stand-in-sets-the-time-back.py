#!/usr/bin/env python3
"""P4, P22. state.md: `--expires` takes a subject out that long after the update's time. All clocks are right in this case.

The tablets are out of reach for 80 s just as an update is offered, and it is accepted when they return.
The post then restarts. Meanwhile the stand-in accepts a closure with `--expires 75s`.
Expected: it has the right time, and is in the state for 75 s. Happens: it is dated 80 s back, and leaves the state when the post takes its role back.
`control` makes the 80 s 10 s."""
import sys; sys.dont_write_bytecode = True
from datetime import datetime
from common import *

m = site(4, [3])
m.start(*m.nodes), accepting(m), must(m, 0, "publish", "before"), level(m, 0, *m.nodes), time.sleep(8)
m.split([1, 2])
waiting = aside(run, m, 0, "publish", "--patience", "0", "waits", seconds=150)
time.sleep(10 if CONTROL else 80), m.mend()
assert until(lambda: waiting, 60) and waiting[0].returncode == 0, waiting
level(m, 0, *m.nodes), time.sleep(12), m.kill(0), accepting(m, 3)
sent = time.time()
seq = say(m, 3, "roads/b267", "closed", "--expires", "75s")
back = sent - datetime.fromisoformat(stream(m, 3, seq)[0]["time"]).timestamp()
m.start(0), accepting(m, 0, 60), must(m, 0, "publish", "after"), level(m, 0, *m.nodes)
values, age = [state(m, n)[0].get("roads/b267") for n in m.nodes], time.time() - sent
assert age < 73, (age, back)
finish(values == ["closed"] * 4 and abs(back) < 10, f"the closure is dated {back:.0f} s before it was sent; {age:.0f} s into its 75 s the nodes' states have {values}")
