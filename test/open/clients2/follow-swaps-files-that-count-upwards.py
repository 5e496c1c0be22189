#!/usr/bin/env python3
"""Promise A18: every line is published once and in order, even if the command was stopped during the rotation.

A logger with a plain heading counts its old files upwards, and gzips them. The command is stopped while the log has only its heading.
Two rotations follow, and all the old files are under a minute apart, as in a burst.
Expected, as at 89f110f: the readings come in order.
What happens: the newer file's come before the older one's, with a false warning of loss.
`control` has a reading in the log at the stop.
"""
from common import *

m = site()
log, stream = Log(m), Stream(m, 2)
def rotate(number: int) -> None:
    if number:
        os.rename(log.path, f"{log.path}.{number}"), sp.run(["gzip", f"{log.path}.{number}"], check=True)
    with open(log.path, "w") as file:
        file.write("time,level\n")
    time.sleep(1.5)
rotate(0), log.write(20), rotate(1), log.write(int(CONTROL)), log.follow()
assert log.arrived(stream)
time.sleep(1), log.stop()
log.write(20), rotate(2), log.write(20), rotate(3), log.write(20), log.follow()
assert log.arrived(stream), log.said()
order = [int(line.split()[3]) for line in stream.of(log.who)]
finish(stream.of(log.who) == log.written, f"the readings jump at {[(a, b) for a, b in zip(order, order[1:]) if b != a + 1]}; it said {log.said()!r}")
