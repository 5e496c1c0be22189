#!/usr/bin/env python3
"""Promises A17, A18: with a time in each line, every line is published once.

A station follows its log with no --key under 89f110f. Its state folder is backed up, it is upgraded, and it publishes 50 more lines.
The state folder is then put back from the backup (as a root file system under an overlay does at every boot).
Expected, as at 89f110f: an older position is only slower to start from.
What happens: all 50 lines are published again, with no remark.
`control` does not put the folder back.
"""
from common import *

m = site()
log, stream = Log(m), Stream(m, 2)
def run(program: str, count: int) -> None:
    log.write(count)
    log.proc = spawn(program, "publish", "--node", m.api(0), "--follow", log.path, "--state", f"{HOME}/state", stdout=sp.DEVNULL, stderr=open(log.err, "a"))
    assert log.arrived(stream), log.said()
    time.sleep(1), log.stop()
run(beside("89f110f"), 20)
shutil.copytree(f"{HOME}/state", f"{HOME}/backup")
run(BIN, 50)
if not CONTROL:
    shutil.copytree(f"{HOME}/backup", f"{HOME}/state", dirs_exist_ok=True)
run(BIN, 5)
finish(stream.got == log.written, f"{log.compare(stream.got)[1]} of {len(log.written)} lines came twice; it said {log.said()!r}")
