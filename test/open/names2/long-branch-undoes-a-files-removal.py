#!/usr/bin/env python3
"""api.md, Late updates: "A retry is as old as its first copy"; P46.

A keyed PUT reaches the losing side, where the file is then removed. Its retry reaches the winner. The losing side also puts an unrelated map of 12 MB.
Expected: the file is gone once the branch is back.
Happens: the removal is marked as superseded, and the file stays listed for good.
`control` has no map."""
from common import *

m = site(6, [3], rate=100)
m.start(*m.nodes), accepting(m), filler(m, 0, 1500), two_posts(m)
assert call(m, 0, "/v1/files/plan", b"wrong", "k", "PUT")[0] == 200
must(m, 0, "file", "remove", "plan")
assert call(m, 3, "/v1/files/plan", b"wrong", "k", "PUT")[0] == 200
m.links.update({pair: 5000 for pair in m.links if max(pair) < 3}), m.shape()  # only to save time, as below
if not CONTROL:
    must(m, 0, "file", "put", make("map", os.urandom(12 << 20)))
m.split(), time.sleep(15), m.links.update(dict.fromkeys(m.links, 5000)), m.shape()
assert recovered(m, 120)
listed = must(m, 4, "file", "list").split()[::3]
finish("plan" not in listed, f"a tablet lists {listed}")
