#!/usr/bin/env python3
"""Promise A18: with a time in each line and rotation by renaming, every line is published, even after a stop during the rotation.

A rain gauge writes the hour and a reading, 24 lines a day, under logrotate with `rotate 2`. Day 1 is dry, and days 2 to 4 are wet.
The command is stopped late on day 4, when day 1's file has been deleted. Day 5 is dry. The command is run again on day 6, with its position.
Expected: day 5 is published. Its file has a new inode, and follows the last known file in the series.
What happens: its 24 lines are left out, with no remark.
`control` has rain on day 5.
"""
from common import *

m = site()
log, stream = Log(m), Stream(m, 2)
log.follow()
for day, rain in enumerate((0, 2, 3, 4, 5 * CONTROL, 6), 1):
    readings: list[bytes] = [f"{hour:02d}:00:00 rain {rain}.0 mm".encode() for hour in range(24)]
    log.written += readings
    with open(log.path, "ab") as file:
        file.write(b"\n".join(readings) + b"\n")
    if day < 5:
        assert log.arrived(stream), log.said()
        time.sleep(2)
    if day == 4:
        log.stop()
    if day < 6:
        log.logrotate("rotate 2")
log.follow()
until(lambda: log.written[-1] in stream.got or log.proc.poll() is not None, 20)
finish(stream.got == log.written, f"{len(stream.got)} of {len(log.written)} lines came; it said {log.said()!r}")
