"""A tablet's card fails every write and makes no file, and it delivers 200 more updates from memory. It is stopped, and its folder is exported.

`export` or `read` should give them all, or fail. `control` exports while it runs."""
import subprocess
import time

from scenes import begin
from common import level, site, stop
from stage import CONTROL, HOME, bulk, finish, spawn

WRITES = "pwrite64,pwritev,pwritev2,fallocate,ftruncate,fsync,fdatasync,openat"
m = begin(site(4, padded=True))
time.sleep(4)
tracer = spawn("strace", "-f", "-o", "/dev/null", "-p", m.procs[3].pid, f"-etrace={WRITES}", f"-einject={WRITES}:error=EIO", stderr=subprocess.PIPE)
assert b"attached" in tracer.stderr.readline()
time.sleep(0.5)
bulk(m, "more", 200)
level(m, 0, 3)
time.sleep(4)
if not CONTROL:
    stop(m, 3)
export, record = m.cli("export", m.dir(3), f"{HOME}/stick"), m.cli("read", f"{HOME}/stick")
rows = len(record.stdout.splitlines())
finish(rows == 210 or export.returncode or record.returncode,
       f"the record has {rows} of 210 updates; export exits {export.returncode}, and read {record.returncode}")
