#!/usr/bin/env python3
"""M8, M43, G39, G40: an SOS sounds on every map.

A crew calls for help in ATAK. The dispatcher removes the call, and the crew is told "Send it again if you still need help". It does so.
Expected: that sounds. Happens: cot-out takes it for a beacon's repeat, so it is routine and in no panel.
`control` has the crew cancel before it sends again."""
from screens import *

m = site()
serve(m, 1)
desk, caller = Map(m, 0), Atak(1)
caller.send(alarm(caller.uid))
assert until(lambda: desk.panel() and desk.reports("sos"), 10)
desk.acknowledge(), desk.remove(next(iter(desk.reports("sos"))))
assert until(lambda: any("Send it again" in line for line in list(caller.lines.values())), 10)
if CONTROL:
    caller.send(all_clear(caller.uid))
time.sleep(2), caller.send(alarm(caller.uid))
sounds = until(lambda: any(text.startswith("SOS") for text in desk.panel()), 10)
finish(sounds, f"the post's panel has {desk.panel()}, and it draws {list(desk.reports('sos'))}")
