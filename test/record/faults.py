"""Rounds of faults. None destroys more than two disks, and the site is whole before the next, so a copy of each accepted update survives."""
import os
import random
import shutil
import signal
import time
from collections.abc import Callable

from rig import Mesh, until

from power import Disks


class Faults:
    def __init__(self, site: Mesh, posts: list[int], rng: random.Random, note: Callable[..., None], promotions: bool, disks: Disks | None) -> None:
        self.site, self.posts, self.rng, self.note, self.disks = site, posts, rng, note, disks
        self.kinds = [self.kill, self.freeze, self.cut, self.cut_off_post, self.lose_post, self.restart_all, self.restart_often, self.lose_disk]
        self.kinds += [self.promote, self.two_posts, self.two_posts] * promotions
        self.kinds += [self.cut_power] * 4 * bool(disks)
        self.lost_disks: set[int] = set()

    def round(self) -> bool:
        self.lost_disks.clear()
        for _ in range(self.rng.randint(1, 3)):
            self.rng.choice(self.kinds)()
            time.sleep(self.rng.choice([0.3, 1, 3, 6, 10, 18]))
        if whole := self.mend():
            self.back_up(self.rng.choice(self.site.nodes))
        return whole

    def post(self) -> int:
        def claim(n: int) -> tuple[bool, bool, int]:
            status = self.site.status(n)
            return status["accepting"], status["role"] == "post", status["term"]
        return max(self.posts, key=claim)

    def some(self) -> list[int]:
        return self.rng.sample(self.site.nodes, self.rng.randint(1, 3))

    def stop(self, nodes: list[int], how: int = signal.SIGKILL) -> None:
        self.site.kill(*nodes, how=how)
        self.note("stopped", nodes=nodes)

    def start(self, nodes: list[int]) -> None:
        self.note("started", nodes=nodes)
        self.site.start(*nodes)
        self.site.kill(*nodes, how=signal.SIGCONT)

    def split(self, *sides: list[int], one_way: bool = False) -> None:
        self.note("joined", nodes=self.site.nodes)
        if sides:
            self.note("split", sides=sides)
        self.site.split(*sides, one_way=one_way)
        if sides and len(sides[0]) == 1 and not one_way:
            self.note("alone", nodes=sides[0])

    def kill(self) -> None:
        self.stop(self.some())

    def cut_power(self) -> None:
        assert self.disks
        nodes = self.rng.choice([self.some(), [self.post()], self.site.nodes])
        self.stop(nodes)
        self.site.say("power cut", *nodes, fault=False)
        self.disks.lose_unsynced(nodes)

    def freeze(self) -> None:
        self.stop(self.some(), signal.SIGSTOP)

    def cut(self) -> None:
        self.split(self.some(), one_way=self.rng.random() < 0.25)

    def cut_off_post(self) -> None:
        self.split([self.post()])

    def lose_post(self) -> None:
        self.stop([self.post()], self.rng.choice([signal.SIGKILL, signal.SIGSTOP]))

    def restart_all(self) -> None:
        self.stop(self.site.nodes)
        for n in self.rng.sample(self.site.nodes, self.rng.randint(4, 7)):
            self.start([n])
            time.sleep(self.rng.random())

    def restart_often(self) -> None:
        nodes = self.some()
        for _ in range(4):
            self.stop(nodes)
            self.start(nodes)
            time.sleep(self.rng.uniform(0.3, 2.5))

    def lose_disk(self) -> None:
        n, restore = self.rng.choice([self.post(), *self.site.nodes]), self.rng.random() < 0.4 and not self.disks
        if len(self.lost_disks | {n}) > 2:
            return
        self.lost_disks.add(n)
        self.stop([n])
        self.site.say("restore" if restore else "wipe", n)
        if self.disks:
            self.disks.empty(n)
        else:
            shutil.rmtree(self.site.log(n))
        if restore:
            shutil.copytree(f"{self.site.home}/copy-{n}", self.site.log(n))
        self.note("disk lost", node=n)
        self.start([n])

    def promote(self, n: int | None = None) -> None:
        n = self.rng.choice(self.posts) if n is None else n
        self.start([n])
        self.note("promoted", node=n)
        self.site.promote(n)

    def two_posts(self) -> None:
        post = self.post()
        self.split([4, 5, 6])
        self.promote(0 if post == 4 else 4)
        time.sleep(6)

    def back_up(self, *nodes: int) -> None:
        for n in nodes:
            process, copy = self.site.procs[n], f"{self.site.home}/copy-{n}"
            shutil.rmtree(copy, ignore_errors=True)
            process.send_signal(signal.SIGSTOP)
            os.waitid(os.P_PID, process.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)
            shutil.copytree(self.site.log(n), copy)
            process.send_signal(signal.SIGCONT)

    def mend(self) -> bool:
        """Ends every fault, and waits until one post accepts and every node has all that it had."""
        for n, process in list(self.site.procs.items()):
            if process.poll() is not None:
                self.note("trouble", what=f"node {n} exited by itself")
                del self.site.procs[n]
        self.split()
        self.start(self.site.nodes)
        time.sleep(4)
        goals: dict[int, int] = {}

        def whole() -> bool:
            every = [self.site.status(n) for n in self.site.nodes]
            posts = [s for s in every if s["accepting"]]
            if len(posts) != 1 or any(s["term"] != posts[0]["term"] or s["stranded_branches"] for s in every):
                return False
            goal = goals.setdefault(posts[0]["term"], posts[0]["delivered"])
            return all(s["delivered"] >= goal and not s["history_missing"] and not s["never_current"] for s in every)

        mended: bool = until(whole, 100)
        if mended:
            self.note("whole")
        else:
            self.note("trouble", what="the site did not become whole", statuses=[self.site.status(n) for n in self.site.nodes])
        return mended
