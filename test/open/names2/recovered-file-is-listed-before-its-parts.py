#!/usr/bin/env python3
"""P26, P38, T25. files.md: a file is listed only once all of it is there, and `get` says "lost" only of a part that is.

The losing side puts a new map of 9 MB, and then an order. The sides meet over a link of 100, which breaks 5 s after the order has come back.
Expected: the winning side can read a map, old or new. At 89f110f it has the new one.
Happens: the new map is listed in place of the old, with few of its parts, and `get` says that a part is lost and to put it again.
`control` does not break the link."""
from common import *

m = two_camps()
must(m, 0, "file", "put", make("map", b"old")), two_posts(m), say(m, 3, "x", "y")
new = os.urandom(9 << 20)
must(m, 0, "file", "put", make("map", new)), say(m, 0, "order", "evacuate", "--urgent"), m.split()
assert until(lambda: "order" in state(m, 3)[0], 200)
time.sleep(5)
if not CONTROL:
    m.split([0, 1, 2])
time.sleep(15)
if not m.status(3)["accepting"]:  # its panel may have moved
    m.promote(3)
time.sleep(20)
data, done = get(m, 4, "map")
finish(data in (b"old", new), f"listed: {must(m, 4, 'file', 'list').split()[:2]}; `get` gave {data and len(data)} bytes: {done.stderr.strip()}")
