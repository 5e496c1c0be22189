#!/usr/bin/env python3
"""A new tablet gets the state in a time that goes by its size.

An idle site has 500 tiny subjects, which fill about 20 packets, and a long stream after them. A new tablet has a link of 100 packets a second.
Expected: its state is exact within 5 s.
Happens: it is whole in under 2 s, and exact after 6 to 25 s."""
import itertools, os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../kit"))
from stage import *

m = mesh(5, [*itertools.combinations(range(4), 2), (3, 4)])
m.links[3, 4] = 100
m.shape(), m.start(0, 1, 2, 3), accepting(m)
m.cli("publish", "--node", m.api(0), "--subject-from", "id", input="".join(f'{{"id":{i}}}\n' for i in range(500))).check_returncode()
bulk(m, "later", 40300)
m.start(4), until(lambda: m.status(4)["name"], 9)
began, first = now(), {}
for line in spawn("timeout", 70, BIN, "state", "--watch", "--json", "--node", m.api(4), stdout=sp.PIPE).stdout:
    first.setdefault(json.loads(line).get("kind", "value"), round(now() - began, 1))
    if "exact" in first:
        break
finish(first.get("exact", 70) < 5, f"seconds until each kind of event: {first}")
