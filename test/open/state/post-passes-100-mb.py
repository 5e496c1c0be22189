#!/usr/bin/env python3
"""200,000 subjects are published flat out.

Expected: the post stays under 100 MB.
`control` publishes 2,000."""
import sys; sys.dont_write_bytecode = True
from common import *

COUNT = 2000 if CONTROL else 200000
m = mesh(3, CORE)
m.padded = False
m.start(*m.nodes), accepting(m), burst(m, COUNT, 2 * COUNT), time.sleep(5)
peak = next(int(line.split()[1]) for line in open(f"/proc/{m.procs[0].pid}/status") if line.startswith("VmHWM")) / 1024
finish(peak < 100, f"the post peaked at {peak:.0f} MB")
