#!/usr/bin/env python3
"""Promises A18, A19: with a time in each line and rotation by renaming, every line is published once.

A logger starts each file with a heading that has its date of calibration, gzips each old file (which gets a new time, as with lumberjack or log4j), and keeps three.
One day has no readings. The command runs throughout.
Expected: each reading once.
What happens: when the quiet day's file is deleted, all the readings of the day that has just ended are published again, with no remark.
`control` has a reading on that day. `long` has a heading of 12 lines with no date. `logrotate` rotates with `compress`, and the command is stopped over the last day.
"""
from common import *
import gzip

m = site()
log, stream = Log(m), Stream(m, 2)
HEADING: str = "".join(f"# channel {i}: metres\n" for i in range(12)) if "long" in sys.argv[2:] else "# calibrated 2029-05-01 10:00\ntime,level\n"
def rotate() -> None:
    if "logrotate" in sys.argv[2:]:
        return log.logrotate("rotate 3", "compress")
    for n in (2, 1):
        if os.path.exists(f"{log.path}.{n}.gz"):
            os.rename(f"{log.path}.{n}.gz", f"{log.path}.{n + 1}.gz")
    os.rename(log.path, log.path + ".1")
    with gzip.open(log.path + ".1.gz", "wt") as packed:
        packed.write(read(log.path + ".1"))
    os.remove(log.path + ".1")
log.follow()
for day, count in enumerate((20, int(CONTROL), 20, 20, 50, 5)):
    with open(log.path, "a") as file:
        file.write(HEADING)
    log.write(count)
    assert log.arrived(stream), log.said()
    time.sleep(3)
    if pauses := day == 4 and "logrotate" in sys.argv[2:]:
        log.stop(), log.write(1)
    if day < 5:
        rotate()
    if pauses:
        log.follow()
finish(stream.of(log.who) == log.written, f"{log.compare(stream.of(log.who))[1]} of {len(log.written)} readings came twice; it said {log.said()!r}")
