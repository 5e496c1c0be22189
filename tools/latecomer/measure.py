#!/usr/bin/env python3
"""Measures what a late or slow tablet gets on real nodes, and checks every answer. docs/performance.md has the figures.

Run it as root, since it makes its own network: measure.py PROGRAM CASE [NUMBER...]
"""
import filecmp
import json
import os
import pathlib
import random
import subprocess as sp
import sys
import tempfile
import threading
import time
from collections.abc import Callable, Sequence

if "CASE_HOME" not in os.environ:  # stage would do this too, but allows only ten minutes
    with tempfile.TemporaryDirectory() as home:
        again = ["unshare", "-n", "-m", "-p", "-f", "--kill-child", "--mount-proc", sys.executable, "-B", *sys.argv]
        sys.exit(sp.run(again, env={**os.environ, "CASE_HOME": home}).returncode if len(sys.argv) > 2 else __doc__)
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[2] / "test/open/kit"))
from stage import BIN, HOME, Reader, accepting, feed, mesh, now, spawn, until
from rig import Mesh

CORE = [(0, 1), (0, 2), (1, 2)]
PACKET_BYTES = 1024
FEATURE = '{"type":"Feature","id":"f%d","geometry":{"type":"Point","coordinates":[%.5f,%.5f]},"properties":{"level":%.2f}}\n'


def site(links: dict[tuple[int, int], int], compressed: bool = True, post_flags: Sequence[str] = ()) -> Mesh:
    """Starts the post and two tablets. Links between those are fast unless they are listed."""
    m = mesh(1 + max((max(pair) for pair in links), default=2), CORE, flags={0: post_flags})
    m.padded, m.say = not compressed, lambda *_, **__: None
    m.links.update(links)
    m.shape(), m.start(0, 1, 2), accepting(m)
    return m


def in_background(work: Callable[..., object]) -> None:
    threading.Thread(target=work, daemon=True).start()


def peak_mb(m: Mesh, node: int) -> float:
    with open(f"/proc/{m.procs[node].pid}/status") as status:
        return next(int(line.split()[1]) for line in status if line.startswith("VmHWM")) * 1024 / 1e6


def p99(values: list[float]) -> float:
    return sorted(values)[int(0.99 * len(values))]


class Features:
    """Publishes each subject once, and then a few of them far more often than the rest."""

    def __init__(self, m: Mesh, subjects: int) -> None:
        self.subjects, self.random = subjects, random.Random()
        self.sent: list[str] = []
        self.numbers: list[int] = []
        self.publisher = spawn(BIN, "publish", "--node", m.api(0), "--subject-from", "id", "--patience", "0",
                               stdin=sp.PIPE, stdout=sp.PIPE, text=True)
        in_background(lambda: self.numbers.extend(map(int, self.publisher.stdout)))

    def offer(self, count: int) -> None:
        r, first = self.random.random, len(self.sent)
        self.sent += [FEATURE % (u if u < self.subjects else self.subjects * r() ** 4, 7 + r(), 50 + r(), 5 * r())
                      for u in range(first, first + count)]
        self.publisher.stdin.write("".join(self.sent[first:]))
        self.publisher.stdin.flush()

    def burst(self, count: int) -> None:
        self.offer(count)
        while len(self.numbers) < len(self.sent):
            time.sleep(0.01)

    def trickle(self) -> None:
        while True:
            self.offer(1)
            time.sleep(1 / 12)

    def fold(self, through: int) -> dict[str, str]:
        until(lambda: self.numbers[-1] >= through, 5)
        return {line.split('"')[7]: line.strip() for line, number in zip(self.sent, self.numbers) if number <= through}


def state(subjects: int = 20_000, updates: int = 3_000_000, link: int = 100, joins_after: int = 0, stream: int = 0) -> str:
    """A new tablet joins some seconds after a burst, under 12 updates a second and a stream of full packets."""
    m = site({(2, 3): link})
    features = Features(m, subjects)
    features.burst(updates)
    in_background(features.trickle)
    if stream:
        noise(m, stream)
    time.sleep(joins_after)
    began, values = now(), {}
    times: dict[str | None, float] = {}
    m.start(3), until(lambda: m.status(3)["name"], 10)
    for event in map(json.loads, spawn(BIN, "state", "--watch", "--json", "--node", m.api(3), stdout=sp.PIPE, stderr=sp.DEVNULL).stdout):
        times.setdefault(event.get("kind"), now() - began)
        if "subject" in event:
            values[event["subject"]] = event["text"]
        if "exact" in times:
            break
    assert values == features.fold(int(event["cursor"].split("@")[0])), "the state is wrong"
    return (f"whole in {times.get('whole', times['exact']):.1f} s, exact in {times['exact']:.1f} s; "
            f"the post peaked at {peak_mb(m, 0):.0f} MB, and the tablet at {peak_mb(m, 3):.0f}")


def noise(m: Mesh, rate: int) -> None:
    """Offers so many random updates of a packet each a second."""
    def run(began: float = now(), sent: int = 0) -> None:
        while True:
            due = int((now() - began) * rate)
            batch = b"".join(PACKET_BYTES.to_bytes(4, "big") + os.urandom(PACKET_BYTES) for _ in range(due - sent))
            in_background(lambda batch=batch: m.ask(0, "/v1/updates/batch?format=framed", batch, timeout=120).read())
            sent = due
            time.sleep(0.1)
    in_background(run)


def orders(count: int = 60) -> str:
    """A tablet behind 40 packets a second reads an order every 2 s, under a stream of 300."""
    m = site({(2, 3): 40}, compressed=False, post_flags=["--min-rate", "100"])
    m.start(3), until(lambda: m.status(3)["links"], 10)
    reader, offered, began = Reader(m, 3, "--urgent"), [], now()
    feed(m, "stream", 300)
    for i in range(count):
        time.sleep(2)
        offered.append(now())
        spawn(BIN, "publish", "--node", m.api(0), "--urgent", f"order-{i}", stdout=sp.DEVNULL)
    rate = m.status(0)["delivered"] / (now() - began)
    until(lambda: len(reader.got) == count, 30)
    assert [text for _, text, _ in reader.got] == [f"order-{i}" for i in range(count)], "an order is missing or out of place"
    delays = sorted(at - sent for (_, _, at), sent in zip(reader.got, offered))
    return f"median {delays[count // 2]:.1f} s, worst {delays[-1]:.1f} s, under {rate:.0f} updates a second"


def file(megabytes: int = 200, link: int = 400, stream: int = 100, returning: int = 0) -> str:
    """A tablet two hops away gets a file. So many others have one link each, and one of them is down for 10 s of every 15."""
    leaves = [(2, 3), (2, 4), (1, 5), (1, 6), (0, 7), (0, 8)][:1 + returning]
    m = site(dict.fromkeys(CORE + leaves, link), compressed=False)
    with open(f"{HOME}/map", "wb") as source:
        for _ in range(megabytes):
            source.write(os.urandom(10**6))
    m.start(*m.nodes), until(lambda: all(m.status(n)["links"] for n in m.nodes), 10)
    reader, fed = Reader(m, 3), now()
    feed(m, "stream", stream)
    time.sleep(10)

    def come_and_go() -> None:
        while returning:
            for _, leaf in leaves[1:]:
                m.kill(leaf)
                time.sleep(10)
                m.start(leaf)
                time.sleep(5)
    in_background(come_and_go)
    began = now()
    spawn(BIN, "file", "put", "map", "--node", m.api(0), stdout=sp.DEVNULL, stderr=sp.DEVNULL)
    spawn(BIN, "file", "get", "map", "--wait", "--out", "got", "--node", m.api(3), stdout=sp.DEVNULL, stderr=sp.DEVNULL).wait()
    took, due = now() - began, int((now() - fed) * stream)
    assert filecmp.cmp(f"{HOME}/map", f"{HOME}/got", shallow=False), "the file is wrong"
    found = f"{took:.0f} s; the post peaked at {peak_mb(m, 0):.0f} MB, and the tablet at {peak_mb(m, 3):.0f}"
    if link:
        def arrivals() -> list[float]:
            return [at for _, text, at in reader.got if text.startswith("stream-")][:due]
        assert until(lambda: len(arrivals()) == due, 60), "the stream has stopped"
        share = megabytes * 1e6 / PACKET_BYTES / took / (link - stream)
        found += f"; {share:.1%} of the link less the stream, whose p99 is {p99([at - fed - i / stream for i, at in enumerate(arrivals())]):.1f} s"
    return found


CASES: dict[str, Callable[..., str]] = {"state": state, "orders": orders, "file": file}
print(*sys.argv[2:], ":", CASES[sys.argv[2]](*map(int, sys.argv[3:])), flush=True)
os._exit(0)  # the end of this process namespace ends the nodes
