#!/usr/bin/env python3
"""Promises A16, A18: each line of the log is published.

A logger starts each file with two dated lines, the names of its columns, and the state of the sluice. It is rotated by renaming while the command runs.
The sluice is OPEN on days 1 and 3, and SHUT on days 2 and 4.
Expected, as at 89f110f: every line is published.
What happens: the opening lines of later files are taken for published, with no remark.
`control` has one dated line.
"""
from common import *

m = site()
log, stream = Log(m), Stream(m, 2)
log.follow()
for state in (b"OPEN", b"SHUT", b"OPEN", b"SHUT"):
    heading: list[bytes] = [b"# installed 2028-01-01 09:00", b"# calibrated 2029-05-01 10:00", b"time,level", b"sluice " + state][CONTROL:]
    log.written += heading
    with open(log.path, "ab") as file:
        file.write(b"\n".join(heading) + b"\n")
    log.write(20)
    assert log.arrived(stream), log.said()
    time.sleep(2), log.logrotate("rotate 9")
finish(stream.got == log.written, f"{len(stream.got)} of {len(log.written)} lines came, with {stream.of('sluice')}; it said {log.said()!r}")
