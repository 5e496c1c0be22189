"""Disks that fail under a running node."""
import contextlib
import fcntl
import os
import pathlib
import shutil
import struct
import subprocess
from collections.abc import Iterator

from common import Mesh
from stage import HOME, accepting, flip, spawn, until

EXT4_IOC_SHUTDOWN, WITH_NO_FLUSH = 0x8004587D, 2


def run(*command: str) -> None:
    subprocess.run(command, check=True, capture_output=True)


class Card:
    """A stopped node's log, moved to an ext4 file system of its own."""

    def __init__(self, m: Mesh, n: int, megabytes: int) -> None:
        self.path, self.image, old = m.log(n), f"{HOME}/card{n}", f"{HOME}/log{n}"
        os.makedirs(self.path, exist_ok=True)
        shutil.move(self.path, old)
        os.mkdir(self.path)
        run("truncate", "-s", f"{megabytes}M", self.image)
        run("mkfs.ext4", "-q", "-m0", "-b4096", "-d", old, self.image)
        self.mount()

    def mount(self) -> None:
        run("mount", "-o", "loop,errors=continue", self.image, self.path)

    def spoil_inode(self, name: str) -> None:
        """Flips a bit in the file system's own record of one file of a stopped node."""
        run("umount", self.path)
        words = subprocess.check_output(["debugfs", "-R", f"imap /{name}", self.image], text=True).replace(",", "").split()
        flip(self.image, int(words[words.index("at") + 2]) * 4096 + int(words[words.index("offset") + 1], 16) + 8)
        self.mount()

    def die(self) -> None:
        """What was not synced is gone, and every call gives EIO."""
        folder = os.open(self.path, os.O_RDONLY)
        fcntl.ioctl(folder, EXT4_IOC_SHUTDOWN, struct.pack("I", WITH_NO_FLUSH))
        os.close(folder)

    def replace(self) -> None:
        """Leaves the stopped node an empty log."""
        run("umount", self.path)


def start_copied_site(m: Mesh) -> None:
    """A post whose log was moved to a card takes it for a copy, and asks for `promote` once all have answered."""
    m.start(*m.nodes)
    if until(lambda: (s := m.status(0))["accepting"] or "newest roster.key" in str(s["reason"]), 40) and not m.status(0)["accepting"]:
        m.promote(0)
    accepting(m)


@contextlib.contextmanager
def failing_reads(m: Mesh, n: int) -> Iterator[None]:
    """Meanwhile, and until one has failed, every read of the node's files gives EIO."""
    log = pathlib.Path(f"{HOME}/strace.log")
    tracer = spawn("strace", "-f", "-p", m.procs[n].pid, "-e", "trace=pread64", "-e", "inject=pread64:error=EIO", stderr=log.open("w"))
    assert until(lambda: "attached" in log.read_text(), 30), log.read_text()
    yield
    assert until(lambda: "INJECTED" in log.read_text(), 30), "no read failed"
    tracer.terminate()
    tracer.wait()
