#!/usr/bin/env python3
"""A `cot-in` that is killed loses no event that it had read 0.3 s before.

Each of its syncs takes 1.5 s. It is sent ten markers a second, and is killed 0.3 s after the last. It needs strace.
`control` stops it cleanly.
"""
import os, sys
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../kit"))
from gear import *

m = site()
bridge = cot_in(m, under=["strace", "-D", "-f", "--seccomp-bpf", "-qq", "-o", "/dev/null", "-e", "trace=fdatasync", "-e", "inject=fdatasync:delay_exit=1500000"])
sent: list[str] = []
for count in 35, 7, 4:  # so that some kill falls late in a sync
    time.sleep(1)
    for _ in range(count):
        sent.append(f"marker-{len(sent)}")
        send(event(sent[-1], "b-m-p-s-m")), time.sleep(0.1)
    time.sleep(0.3), bridge.stop(signal.SIGTERM if CONTROL else signal.SIGKILL), time.sleep(3)
    bridge = cot_in(m, under=bridge.proc.args[:bridge.proc.args.index(m.binary)])
bridge.stop(), cot_in(m), quiet(m)
lost: int = len(set(sent) - uids(m).keys())
finish(not lost, f"{lost} of {len(sent)} markers never reached the stream")
