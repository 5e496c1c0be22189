#!/usr/bin/env python3
"""Promises A17, A18: stopped, it goes on where it was, and every line is published once.

One machine follows one log twice with no --key: under --subject gauges/weir, and under --subject archive/weir. Both publish all 10 lines.
Both are stopped, 20 lines are written, and they are started again, 8 s apart.
Expected: each subject gets all 31 lines.
What happens: the second takes the first one's position for its own, and leaves out the 20 lines with no remark.
`control` gives each its own --state.
"""
from common import *

m = site()
log = Log(m)
streams = {subject: Stream(m, 2, "--subject", subject) for subject in ("gauges/weir", "archive/weir")}
def start(subject: str) -> sp.Popen[bytes]:
    return spawn(BIN, "publish", "--node", m.api(0), "--follow", log.path, "--subject", subject, "--state", f"{HOME}/state/{subject * CONTROL}",
                 stdout=sp.DEVNULL, stderr=open(log.err, "a"))
runs = [start(subject) for subject in streams]
time.sleep(2), log.write(10), [log.arrived(stream, 10) for stream in streams.values()]
before = [len(stream.got) for stream in streams.values()]
for run in runs:
    run.terminate(), run.wait()
log.write(20)
for subject in streams:
    start(subject), time.sleep(8)
log.write(1), [log.arrived(stream, 10) for stream in streams.values()]
finish(all(s.got == log.written for s in streams.values()), f"first {before} of 10 lines, then {[len(s.got) for s in streams.values()]} of 31; they said {log.said()!r}")
