#!/usr/bin/env python3
"""Promises A17, A18: with a time in each line, every line is published once.

A station follows its log with no --key, and keeps no position over a reboot (its state folder is in memory, or on a read-only card).
Its log folder is a tmpfs that is saved at shutdown and filled again at boot, as log2ram does. Host name, machine-id, path and text stay the same.
Expected, as at 89f110f: the post says how far the log was published.
What happens: the whole log is published again at each boot, with no remark.
`control` leaves the log folder mounted, and loses only the position.
"""
from common import *

m = site()
log, stream = Log(m), Stream(m, 2)
def shell(command: str) -> None: sp.run(command, shell=True, check=True, cwd=HOME)
shell(f"mount -t tmpfs logs {log.dir}")
for boot in range(3):
    log.write(30)
    log.proc = spawn(BIN, "publish", "--node", m.api(0), "--follow", log.path, "--state", f"{HOME}/state", stdout=sp.DEVNULL, stderr=open(log.err, "a"))
    assert log.arrived(stream), log.said()
    log.stop(), shutil.rmtree(f"{HOME}/state")
    if not CONTROL:
        shell(f"cp -aT {log.dir} card && umount {log.dir} && mount -t tmpfs logs {log.dir} && cp -aT card {log.dir}")
finish(stream.got == log.written, f"{len(log.written)} lines made {len(stream.got)} updates; it said {log.said()!r}")
