#!/usr/bin/env python3
"""bridges.md: the second bridge "publishes only those that have not appeared". Two bridges hear a burst of markers on a slow mesh, and then ten units' positions.
Only the second hears those units' alerts. Expected: each position once. `control` sends no alerts."""
from two_networks import *
m, B, cast = stage(rate=40)
for i in range(1000): cast(event(f"marker-{i}", "b-m-p-s-m", detail=f"<remarks>{os.urandom(350).hex()}</remarks>"), 0, 3); time.sleep(0.001)
for i in range(10): cast(event(f"boat{i}"), 0, 3)
time.sleep(1)
for i in range(10 * (not CONTROL)): cast(event(f"boat{i}", "b-a-o-tbl", 10, detail="<emergency type=\"911 Alert\">b</emergency>"), 3)
quiet(m, still=13); got = uids(m)
positions = collections.Counter(re.search(rb'uid="([^"]*)"', b)[1] for b in stream(m) if b"a-f-G" in b)
finish(len(positions) == 10 and not twice(positions), f"{len(positions)} of 10 positions came, {twice(positions)} twice; {sum(got.values())} updates")
