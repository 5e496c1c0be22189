#!/usr/bin/env python3
"""A split with `promote` strands 250,000 short readings. The stand-in dies while it publishes them again.

Expected: the next post answers for its status throughout, with never a second of its processor's time between two answers.
Happens: in some runs one turn takes longer.
`control` strands 100 readings."""
import sys; sys.dont_write_bytecode = True
from common import *

COUNT, stalls = 100 if CONTROL else 250000, [0.0]
m = mesh(8, list(itertools.combinations(range(8), 2)), 400, spares=[1, 2])
m.padded = False


def publish(count: int) -> None:
    text = "".join(f'{{"gauge":{i % 40},"t":{1800000000 + i // 40},"level_m":{i * 7919 % 311 / 100}}}\n' for i in range(count))
    assert len(m.cli("publish", "--node", m.api(0), "--key", "g", input=text).stdout.split()) == count


def processor_seconds(pid: int) -> float:
    with open(f"/proc/{pid}/stat") as stat:
        return sum(map(int, stat.read().split()[13:15])) / os.sysconf("SC_CLK_TCK")


def probe(n: int) -> None:
    while True:
        try:
            before = processor_seconds(pid := m.procs[n].pid)
            json.load(m.ask(n, "/v1/status", timeout=200))
            stalls.append(processor_seconds(pid) - before)
        except (*ERRORS, KeyError):  # it has been killed
            pass
        time.sleep(0.1)


m.start(*m.nodes), accepting(m), time.sleep(5), publish(min(3000, COUNT // 2))
for n in (0, 1, 2):
    aside(probe, n)
m.split([0, 3, 4]), m.promote(0), m.promote(1), m.promote(1), accepting(m, 0), accepting(m, 1), publish(COUNT), m.split()
assert until(lambda: min(m.status(n)["delivered"] for n in (1, 2)) >= COUNT * 0.6, 120), "the rescue did not start"
m.kill(1), until(lambda: m.status(0)["term"] > 2000, 30), m.start(1)
assert until(lambda: m.status(1)["delivered"] >= COUNT, 120), "not all are back"
time.sleep(20)  # in which the first post takes its role back
finish(max(stalls) <= 1, f"a node worked for {max(stalls):.1f} s before it gave its status")
