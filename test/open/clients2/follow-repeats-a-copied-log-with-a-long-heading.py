#!/usr/bin/env python3
"""Promises A17, A20: after `copytruncate` it goes on after the last line read.

A log has a heading of 12 lines and a time in each reading, under `copytruncate` and `compress`. One day is quiet.
The command is killed just after six more readings, and is run again after two more rotations.
Expected: each reading once.
What happens: the six come twice.
`control` has a heading of one line.
"""
from common import *

m = site()
log, stream = Log(m), Stream(m, 2)
def begin() -> None:
    with open(log.path, "a") as file:
        file.writelines(f"# channel {i}: level in metres above datum\n" for i in range(1 if CONTROL else 12))
    time.sleep(1.5)
def rotate() -> None: log.logrotate("rotate 9", "copytruncate", "compress"), begin()
begin(), log.write(20), log.follow()
assert log.arrived(stream)
rotate(), rotate(), log.write(6)
assert log.arrived(stream)
log.stop(signal.SIGKILL), rotate(), rotate(), log.write(2), log.follow()
until(lambda: log.written[-1] in stream.got or log.proc.poll() is not None, 20)
lost, twice, _, _ = log.compare(stream.of(log.who))
finish(stream.of(log.who) == log.written, f"{lost} readings never came and {twice} came twice; it said {log.said()!r}")
