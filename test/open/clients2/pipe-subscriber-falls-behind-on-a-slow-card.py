#!/usr/bin/env python3
"""Promises B6, B22, B23: a tablet's application gets 300 updates of 1 KB a second, under 5 s late.

`subscribe --cursor FILE | program` runs on a card whose syncs take 25 ms (strace adds that delay, and changes nothing else). The post takes 300 updates a second.
Expected, as at 89f110f: the program keeps up.
What happens: it gets under half the stream, and falls behind for ever.
`control` adds no delay.
"""
from common import *

m = site()
reader = spawn("strace", "-f", "--seccomp-bpf", "-o", "/dev/null", "-e", "trace=fsync,fdatasync", "-e", f"inject=fsync,fdatasync:delay_exit={1 if CONTROL else 25000}",
               BIN, "subscribe", "--node", m.api(2), "--cursor", "cursor", stdout=sp.PIPE)
got: list[int] = []
threading.Thread(target=lambda: [got.append(len(line)) for line in reader.stdout], daemon=True).start()
feed(m, "map", 300), time.sleep(25)
count, accepted = len(got), publish(m, "last") - 1
assert accepted > 6000 and count
finish(accepted - count < 1500, f"after 25 s the program had {count} of {accepted} updates")
