#!/usr/bin/env python3
"""api.md, Late updates: "A retry is as old as its first copy". CHANGELOG: "an old value ... no longer replaces a newer one".

The losing side has "open" under a key, and then "one lane". Later the winner has "closed", and then a retry of "open". All clocks agree.
Expected: "closed" in the end, and at least "one lane" marked as superseded.
Happens: "one lane" is recovered with no mark, and holds the state for good.
`control` has no retry."""
from common import *

m = site(6, [3])
m.start(*m.nodes), accepting(m), say(m, 0, "x", "y"), two_posts(m)
say(m, 0, "road", "open", "--key", "k"), say(m, 0, "road", "one lane"), time.sleep(1), say(m, 3, "road", "closed")
if not CONTROL:
    say(m, 3, "road", "open", "--key", "k")
m.split()
assert recovered(m, 40)
road = state(m, 4)[0]["road"]
finish(road == "closed", f"the state has {road!r}; text and superseded: {[(u['text'], 'superseded' in u) for u in stream(m, 3)[1:]]}")
