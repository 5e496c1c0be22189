#!/usr/bin/env python3
"""Promises T3, T12: a spare takes over when the post's disk is failing, or says why not.

The spare is off for 20 s, and the post's disk then stops taking writes. The spare is started, in reach of the post and every tablet.
Expected: it takes over. What happens: it waits for good for "word from post", to which it is linked. `control` has the spare back before the disk fails.
"""
import resource
from common import *

m = site(6, [5])
begin(m)
m.kill(5), time.sleep(20)
if CONTROL:
    m.start(5), time.sleep(6)
resource.prlimit(m.procs[0].pid, resource.RLIMIT_FSIZE, (0, resource.RLIM_INFINITY))
offer(m, 0, "reading"), m.start(5)
answer = insist(m, 5, "order", 45)
finish(answer["verdict"] == "accepted", f"the spare answered {answer}; {says(m, 0)}")
