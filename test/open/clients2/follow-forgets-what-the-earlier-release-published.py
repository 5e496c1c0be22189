#!/usr/bin/env python3
"""Promises A17, A18: with a time in each line and rotation by renaming, every line is published once and in order.

With no --key, 89f110f publishes two rotated files and 100 lines of the log. The station is upgraded, and publishes 5 more.
Its position is then lost, and it is run again.
Expected, as at 89f110f: the post says how far the log was published.
What happens: it exits 1, saying that "this log's lines recur" and that "a time in each line prevents this".
With `clock` the lines have a time of day and no date, and all are published again.
`control` keeps the position.
"""
from common import *

m = site()
log, stream = Log(m), Stream(m, 2)
def with_time_of_day() -> bytes:
    log.written.append(f"09:{len(log.written) // 60:02d}:{len(log.written) % 60:02d} level 1.2".encode())
    return log.written[-1] + b"\n"
if "clock" in sys.argv[2:]:
    log.line = with_time_of_day
def run(program: str, count: int) -> None:
    log.write(count)
    log.proc = spawn(program, "publish", "--node", m.api(0), "--follow", log.path, "--state", f"{HOME}/state", stdout=sp.DEVNULL, stderr=open(log.err, "w"))
    assert until(lambda: log.written[-1] in stream.got or log.proc.poll() is not None, 20), log.said()
    time.sleep(1), log.stop()
for _ in range(2):
    log.write(100), log.logrotate("rotate 5")
run(beside("89f110f"), 100)
run(BIN, 5)
assert stream.got == log.written
if not CONTROL:
    shutil.rmtree(f"{HOME}/state")
run(BIN, 5)
finish(stream.got == log.written, f"of {len(log.written)} lines, {log.compare(stream.got)[0]} never came and {log.compare(stream.got)[1]} came twice; it said {log.said()!r}")
