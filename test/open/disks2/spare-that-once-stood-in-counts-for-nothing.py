#!/usr/bin/env python3
"""B17, D20. storage.md: a tablet goes over its quota rather than "leave the post with the only copy while a spare is slow or off".
durability.md: a disk that is off counts as room, "a spare's until it is revoked".

The post is restarted once, so the spare stands in and hands back. Later the spare is off, while tablets with `--quota 100MB` on large disks take 100,000 updates.
Then the post's disk dies, and the spare returns and is promoted.
Expected: every segment is still on some disk. Happens: the tablets have shed on the post's word alone.
`control` leaves out the post's restart."""
import sys; sys.dont_write_bytecode = True
from common import *

m = site(4, [3], flags={n: ["--quota", "100MB"] for n in (1, 2)})
m.padded = True
m.start(*m.nodes), accepting(m), bulk(m, "before", 10), level(m, 0, *m.nodes), time.sleep(8)
if not CONTROL:
    m.kill(0), accepting(m, 3), bulk(m, "meanwhile", 10, 3), m.start(0), accepting(m, 0, 120)
bulk(m, "after", 10), level(m, 0, *m.nodes), time.sleep(8), stop(m, 3)
for i in range(12):
    bulk(m, f"p{i}", SEG), time.sleep(3)
kept = lambda: {*segments(m, 1), *segments(m, 2)}
until(lambda: {*segments(m, 0)} - kept(), 30)
held = {n: segments(m, n) for n in m.nodes}
m.kill(0), shutil.rmtree(m.log(0)), m.start(3), m.promote(3, wait=60)
reads = [run(m, 3, "subscribe", "--from", s * SEG + 8000, "--count", 1, seconds=40) for s in range(12)]
lost = [r.stderr.strip() for r in reads if r.returncode != 0]
finish(not lost, f"{len(lost)} of 12 segments cannot be read after the loss of one disk {lost[:1]}; before it the nodes had {held}")
