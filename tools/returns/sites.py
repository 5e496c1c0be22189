#!/usr/bin/env python3
"""Prints a scenario in which many tablets return together. journal/mass-returns.md has the figures for each kind.

    sites.py valley|shift|long-shift|spread-shift|hall|towns|crossings|crowds SEED NODES
"""
import functools
import json
import math
import random
import sys
from typing import Any, Callable

Scenario = dict[str, Any]
RADIO = {"loss": 0.02, "loss_burst": 3, "jitter": "2ms", "scan_loss": 0.05, "signal_noise": 0.1, "rate_by_range": [[300, 400], [900, 40]]}


def event(at: int, do: str, **rest: object) -> dict[str, object]:
    return {"at": f"{at}s", "do": do, **rest}


def absence(nodes: list[int], leave: int, back: int) -> list[dict[str, object]]:
    return [event(leave, "crash", nodes=sorted(nodes)), event(back, "restart", nodes=sorted(nodes))]


def steps(*loads: tuple[int, int]) -> list[dict[str, object]]:
    return [{"at": f"{at}s", "pps": pps} for at, pps in loads]


def camp(r: random.Random, x: float, spread: float, count: int) -> list[tuple[int, int]]:
    return [(round(r.gauss(x, spread)), round(r.gauss(0, spread))) for _ in range(count)]


def strip(r: random.Random, start: float, length: float, count: int) -> list[tuple[int, int]]:
    return [(round(start + length * i / count), round(r.uniform(-200, 200))) for i in range(count)]


def along_a_river(r: random.Random, nodes: int) -> tuple[Scenario, list[int], list[int]]:
    """A winding valley with half of its tablets in unequal camps. Also returns a quarter of them, camp by camp, and a tenth of the others."""
    km = max(2, nodes // 150)

    def at(x: float, across: float) -> tuple[int, int]:
        return round(x), round(600 * math.sin(x / 2500) + across)

    relays = [at(x, side) for x in range(0, 1000 * km, 200) for side in (-100, 0, 100)][:nodes // 3]
    camps = [(r.uniform(0, 1000 * km), r.lognormvariate(0, 1)) for _ in range(max(3, km))]
    campers = [at(r.gauss(x, 80), r.gauss(0, 80)) for x, _ in sorted(r.choices(camps, [size for _, size in camps], k=nodes // 2))]
    others = [at(r.uniform(0, 1000 * km), r.uniform(-250, 250)) for _ in range(nodes - len(relays) - len(campers))]
    first = len(relays) + r.randrange(len(campers) // 2)
    quarter = list(range(first, first + nodes // 4))
    tenth = sorted(r.sample(sorted(set(range(len(relays), nodes)) - set(quarter)), nodes // 10))
    load = steps((0, 450), (60, 600), (90, 850), (105, 600))
    return {"duration": "240s", "radio": RADIO, "positions": relays + campers + others, "load": load}, quarter, tenth


def valley(r: random.Random, nodes: int) -> Scenario:
    """A bad hour: a quarter return, and churn, a storm, a blackout of a tenth and the post's death follow."""
    site, quarter, tenth = along_a_river(r, nodes)
    faults = [event(70, "churn", share=0.05, **{"for": "60s"}), event(100, "power_loss", nodes=tenth), event(120, "restart", nodes=tenth),
              event(150, "power_loss", nodes=[0])]
    return {**site, "spares": [1], "events": absence(quarter, 20, 60) + faults}


def shift(r: random.Random, nodes: int, back: range) -> Scenario:
    """In a still valley a quarter leave together, and each returns at one of the seconds in back."""
    site, quarter, _ = along_a_river(r, nodes)
    r.shuffle(quarter)
    returns = [event(at, "restart", nodes=sorted(quarter[i::len(back)])) for i, at in enumerate(back[:len(quarter)])]
    return {**site, "events": [event(20, "crash", nodes=sorted(quarter))] + returns}


def hall(r: random.Random, nodes: int) -> Scenario:
    """Dials take 1.5 s, a fifth of scans are missed, and a third of the tablets return after two minutes."""
    return {"duration": "220s", "radio": {**RADIO, "connect_time": "1500ms", "scan_loss": 0.2}, "positions": camp(r, 0, 60, nodes),
            "load": steps((0, 500)), "events": absence(r.sample(range(1, nodes), nodes // 3), 20, 140)}


def towns(r: random.Random, nodes: int) -> Scenario:
    """Three towns each have three satellite links to the post's, which change every 15 s. A quarter return just before a burst."""
    size = nodes // 4
    hops = [(3 * town + i, town * size + i) for town in (1, 2, 3) for i in range(3)]
    changes = [event(at, "link", a=a, b=b, pps=r.randrange(220, 401), latency="280ms", jitter="20ms") for at in range(0, 170, 15) for a, b in hops]
    free = sorted(set(range(1, 4 * size)) - {end for hop in hops for end in hop})
    return {"duration": "170s", "radio": RADIO, "positions": [point for town in range(4) for point in camp(r, 10_000 * town, 120, size)],
            "load": steps((0, 400), (90, 650), (105, 400)), "events": changes + absence(r.sample(free, nodes // 4), 25, 85)}


def crossings(r: random.Random, nodes: int) -> Scenario:
    """A third lie beyond four distant crossings, and are cut off for 25 s while photos are sent."""
    near, metres = nodes - nodes // 3, 7 * nodes
    hops = [event(0, "link", a=r.randrange(near // 2, near), b=far, pps=r.randrange(180, 301), latency="60ms")
            for far in r.sample(range(near, nodes), 4)]
    return {"duration": "170s", "radio": RADIO, "positions": strip(r, 0, 2 * metres / 3, near) + strip(r, metres + 2000, metres / 3, nodes - near),
            "load": [{"at": "0s", "pps": 500}, {"at": "55s", "pps": 6, "bytes": [50_000, 150_000]}, {"at": "95s", "pps": 500}],
            "events": hops + [event(60, "partition", nodes=list(range(near, nodes))), event(85, "heal")]}


def crowds(r: random.Random, nodes: int) -> Scenario:
    """Two camps each share a Wi-Fi. Half of one returns, and churn and a storm follow."""
    size = 3 * nodes // 10
    first = nodes - 2 * size
    cells = [list(range(start, start + size)) for start in (first, first + size)]
    return {"duration": "170s", "radio": {**RADIO, "byte_share": 0.966},
            "positions": strip(r, 0, 1000, first) + camp(r, 300, 70, size) + camp(r, 900, 70, size),
            "cells": [{"pps": 1100, "group": {"loss": 0.05}, "nodes": cell} for cell in cells],
            "load": steps((0, 450), (60, 600), (90, 850), (105, 600)),
            "events": absence(r.sample(cells[1], size // 2), 20, 60) + [event(70, "churn", share=0.05, **{"for": "60s"})]}


KINDS: dict[str, Callable[[random.Random, int], Scenario]] = {
    "valley": valley, "shift": functools.partial(shift, back=range(85, 86)), "long-shift": functools.partial(shift, back=range(110, 111)),
    "spread-shift": functools.partial(shift, back=range(85, 146, 5)), "hall": hall, "towns": towns, "crossings": crossings, "crowds": crowds}


def draw(kind: str, seed: int, nodes: int) -> Scenario:
    site = KINDS[kind](random.Random(seed), nodes)
    site["events"].sort(key=lambda e: int(e["at"][:-1]))
    return {"name": f"{kind}-{nodes}-{seed}", "seed": seed, "nodes": len(site["positions"]), **site}


if __name__ == "__main__":
    if len(sys.argv) != 4 or sys.argv[1] not in KINDS:
        sys.exit(__doc__)
    print(json.dumps(draw(sys.argv[1], int(sys.argv[2]), int(sys.argv[3]))))
