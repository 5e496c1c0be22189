#!/usr/bin/env python3
"""The brief: 99th-percentile delay stays under 5 s.

Every card takes 480 ms over a sync, under a feed of 300 a second on links of 400. After a minute, ten updates are timed from `publish` to a tablet's reader.
Expected: each takes under 5 s. Happens: each job now syncs the digests too, and the delay is half as long again.
`control` has syncs of 20 ms. CASE_DISK names a build of history/disk."""
import sys; sys.dont_write_bytecode = True
from common import *

m = site(3, rate=400)
m.padded = True
os.mkdir(f"{HOME}/disks")
disks = spawn(os.environ["CASE_DISK"], f"{HOME}/disks", stdin=sp.PIPE, stdout=sp.PIPE, text=True)


def tell(*words: object) -> str:
    print(*words, file=disks.stdin, flush=True)
    return disks.stdout.readline().strip()


for n in m.nodes:
    os.makedirs(m.log(n), exist_ok=True)
    sp.run(["cp", "-r", "--preserve=timestamps", m.log(n) + "/.", path := tell("new", n)], check=True)
    sp.run(["mount", "--bind", path, m.log(n)], check=True)
m.start(*m.nodes), accepting(m)
for n in m.nodes:
    tell("set", n, "delay", 20 if CONTROL else os.environ.get("SYNC_MS", 480))
reader, sent = Reader(m, 2), {}
feed(m, "gauge", 300), time.sleep(60)
had, began = len(reader.got), now()
for i in range(10):
    sent[f"probe-{i}"] = now()
    aside(run, m, 0, "publish", f"probe-{i}"), time.sleep(2)
rate = (len(reader.got) - had) / (now() - began)
delays = lambda: [round(at - sent[name], 1) for _, name, at in reader.got if name in sent]
until(lambda: len(delays()) == 10, 30)
finish(len(delays()) == 10 and max(delays()) < 5 and rate >= 255, f"delays {delays()} s; the reader got {rate:.0f} a second of 300")
