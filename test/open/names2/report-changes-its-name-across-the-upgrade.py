#!/usr/bin/env python3
"""api.md: `name` is "the same for every copy of an update: its retry on either side of a split, its recovered copy, and its value in the state".

Under 89f110f, the losing side accepts a crew's report, and both sides a keyed order. All are upgraded, a reader on the losing side notes the names, and the sides meet.
Expected: the same names afterwards.
Happens: the order has another name. So has the report, if its tablet sends it again before the post recovers it.
`control` runs the new release throughout."""
from common import *

m = site(6, [3])
m.binary = BIN if CONTROL else beside("89f110f")
m.start(*m.nodes), accepting(m), say(m, 0, "x", "y"), two_posts(m)
must(m, 1, "send", "--wait", "--urgent", "--subject", "sos", "sinking")
for post in 0, 3:
    say(m, post, "order", "evacuate", "--urgent", "--key", "k")
stop(m, *m.nodes)
m.binary = BIN
up(m, *m.nodes), accepting(m, 3), time.sleep(3)
def names() -> dict[str, str]: return {u["text"]: u["name"] for u in stream(m, 1)}
before = names()
m.split()
assert recovered(m, 40)
changed = [text for text in ("sinking", "evacuate") if names()[text] != before[text]]
finish(not changed, f"these changed their names: {changed}")
