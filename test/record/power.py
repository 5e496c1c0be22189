"""Puts each node's log on one of the audit's disks, which know what was synced, so that the power can be cut."""
import os
import subprocess

from rig import Mesh


class Disks:
    def __init__(self, site: Mesh, program: str) -> None:
        self.site = site
        os.mkdir(folder := f"{site.home}/disks")
        self.server = subprocess.Popen([program, folder], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        os.mkdir(f"{site.home}/empty")
        for n in site.nodes:
            os.makedirs(site.log(n), exist_ok=True)
            self.insert(n, self.tell("load", n, site.log(n)))

    def tell(self, *words: object) -> str:
        assert self.server.stdout
        print(*words, file=self.server.stdin, flush=True)
        return str(self.server.stdout.readline().strip())

    def insert(self, n: int, disk: str) -> None:
        if os.path.ismount(self.site.log(n)):
            subprocess.run(["umount", self.site.log(n)], check=True)
        subprocess.run(["mount", "--bind", disk, self.site.log(n)], check=True)

    def empty(self, n: int) -> None:
        self.insert(n, self.tell("load", n, f"{self.site.home}/empty"))

    def lose_unsynced(self, stopped: list[int]) -> None:
        for n in stopped:
            self.tell("off", n)
        for n in stopped:
            self.insert(n, self.tell("on", n))
