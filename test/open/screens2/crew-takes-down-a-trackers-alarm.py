#!/usr/bin/env python3
"""G41, M22: a crew can cancel only its own things. atak.md: "An alarm stands until it is cancelled".

A tracker with no node raises an alarm at the post's cot-in. One crew's TAK client passes on the alarm that it was served, as a relay
does, and then cancels it. The tracker never does.
Expected: the tracker's alarm stands. Happens: it is on no map, in no panel and in no ATAK.
`control` sends the cancellation without having passed the alarm on."""
from screens import *

m = site()
cot_in(m), serve(m, 1), serve(m, 2)
desk, relay, other = Map(m, 0), Atak(1), Atak(2)
to_cot_in(alarm("swimmer"))
assert until(lambda: relay.alerts and other.alerts and desk.panel(), 10)
time.sleep(5)
if not CONTROL:
    relay.send(relay.alerts["swimmer-9-1-1"])
time.sleep(2), relay.send(all_clear("swimmer"))
assert until(lambda: any("cancellation has reached" in line for line in list(relay.lines.values())), 20)
late = Map(m, 3)
time.sleep(4)
drawn = [[key for key in one.drawn() if key.endswith(" swimmer-9-1-1")] for one in (desk, late)]
finish(all(drawn) and other.alerts, f"the post's map and a new one draw {drawn}; another crew's ATAK has {list(other.alerts)}; the post's panel has {desk.panel()}")
