#!/usr/bin/env python3
"""Prints where a run's time went, phase by phase, as Markdown tables. journal/where-the-time-goes.md explains each column.

    phases.py SCENARIO.json RESULT.json RUN_FOLDER...

The scenario is JSON, with positions, steady loads and times in seconds. Give the folder of `tidecast sim`, or every box of `tidecast cluster`.
"""
import functools
import json
import math
import pathlib
import sys
from collections.abc import Iterable
from concurrent.futures import ProcessPoolExecutor

from hour import Hour
from records import add, read_box, rows

SAMPLE_EVERY = 199  # updates; prime, so that it meets every place in a block


def quantile(values: Iterable[float], share: float) -> float:
    ordered = sorted(values)
    return ordered[math.ceil(share * (len(ordered) - 1))] if ordered else math.nan


def table(title: str, lines: list[dict[str, str]]) -> None:
    print(f"\n### {title}\n")
    for cells in (list(lines[0]), ["---"] * len(lines[0]), *(list(line.values()) for line in lines)):
        print("|", " | ".join(cells), "|")


class Run:
    def __init__(self, hour: Hour, result: pathlib.Path, folders: list[pathlib.Path]) -> None:
        self.hour = hour
        self.floor: float = json.loads(result.read_text())["whole_run"]["floor_s"]
        accepted = [row for folder in folders for row in rows(folder, "accepted")]
        self.offered = {int(row["seq"]): float(row["offered_s"]) for row in accepted}
        self.taken = {int(row["seq"]): float(row["taken_s"]) for row in accepted}
        self.lasts = [max(seq for seq, at in self.offered.items() if at < phase.end) for phase in hour.phases]
        self.samples = [seq for seq in self.offered if seq % SAMPLE_EVERY == 0]
        with ProcessPoolExecutor() as pool:
            self.boxes = list(pool.map(functools.partial(read_box, hour=hour, numbers={*self.samples, *self.lasts}), folders))
        self.delivered = {node: times for box in self.boxes for node, times in box.delivered.items()}
        self.box_of = {node: box for box in self.boxes for node in box.delivered}
        self.air: dict[tuple[int, int], dict[str, float]] = {}
        for box in self.boxes:
            for key, frames in box.air.items():
                add(self.air.setdefault(key, {}), **frames)

    def finishes(self, index: int) -> dict[int, float]:
        """For each tablet that is on as the phase ends, how much later it has the phase's last update."""
        end = self.hour.phases[index].end
        return {node: self.delivered.get(node, {}).get(self.lasts[index], math.inf) - end
                for node in self.hour.tablets if not self.hour.is_off(node, end) and not self.hour.is_off(node, end - 0.001)}

    def limit(self, index: int) -> float:
        end = self.hour.phases[index].end
        kinds = {tuple(self.hour.absences.get(node, [])): node for node in self.finishes(index)}
        return max(self.floor, *(self.hour.fluid_finish(node, end) - end for node in kinds.values()))

    def finishing(self, index: int) -> dict[str, str]:
        finishes = self.finishes(index)
        half, most, last = (quantile(finishes.values(), share) for share in (0.5, 0.9, 1))
        stayed = max(at for node, at in finishes.items() if node not in self.hour.absences)
        figures = {"half": half, "90%": most, "last": last, "tail": last - most, "limit": self.limit(index), "last that never left": stayed}
        asked, accepted = (sum(self.hour.phase_at(at) == index for at in offers) for offers in (self.hour.offers, self.offered.values()))
        whole = self.offered[self.lasts[index]] > self.hour.phases[index].end - 1  # what still waits when the load ends is dropped
        cells = {name: f"{value:.1f}" if whole or name == "limit" else "never" for name, value in figures.items()}
        return {"tablets": str(len(finishes)), "accepted": f"{accepted / asked:.0%}", **cells}

    def single_updates(self, index: int) -> dict[str, str]:
        samples = [seq for seq in self.samples if self.hour.phase_at(self.offered[seq]) == index]
        stayers = [self.delivered.get(node, {}) for node in self.hour.tablets if node not in self.hour.absences]
        parts = {"offer to delivery": [times.get(seq, math.inf) - self.offered[seq] for seq in samples for times in stayers],
                 "waiting for the post": [self.taken[seq] - self.offered[seq] for seq in samples],
                 "on the way": [times.get(seq, math.inf) - self.taken[seq] for seq in samples for times in stayers]}
        return {name: f"{quantile(delays, 0.5):.2f}, {quantile(delays, 0.99):.2f}" if samples else "never" for name, delays in parts.items()}

    def air_of(self, nodes: Iterable[int], index: int) -> dict[str, float]:
        totals = dict.fromkeys(("sent", "got", "room_in", "room_out"), 1e-9)
        for node in nodes:
            add(totals, **self.air.get((node, index), {}))
        return totals

    def time_spent(self, index: int) -> dict[str, str]:
        finishes, phase = self.finishes(index), self.hour.phases[index]
        air = self.air_of(sorted(finishes, key=finishes.__getitem__)[:len(finishes) * 9 // 10], index)
        line = {"a link is sending": f"{air['sent'] / air['room_out']:.0%}"}
        machine: dict[str, float] = {}
        for box in self.boxes:
            add(machine, **box.machine.get(index, {}))
        if "busy_s" in machine:
            cores = sum(machine[name] for name in ("busy_s", "idle_s", "iowait_s", "stolen_s"))
            running = sum(not self.hour.is_off(node, phase.start) for node in self.hour.tablets)
            line["a tablet is computing"] = f"{machine['nodes_s'] / machine['beats'] * len(self.boxes) / running:.1%}"
            shares = {"cores: nodes": machine["nodes_s"], "radio and readers": machine["box_s"],
                      "other": machine["busy_s"] - machine["nodes_s"] - machine["box_s"], "waiting for the disk": machine["iowait_s"],
                      "stolen": machine["stolen_s"], "idle": machine["idle_s"]}
            line |= {name: f"{value / cores:.0%}" for name, value in shares.items()}
            line["disk is busy"] = f"{machine['disk_busy_s'] / machine['t_s']:.0%}"
            line["overloaded"] = f"{machine['overloaded'] / machine['beats']:.0%}"
        return line

    def the_last(self, index: int) -> dict[str, str]:
        finishes, phase = self.finishes(index), self.hour.phases[index]
        order, line = sorted(finishes, key=finishes.__getitem__), dict[str, list[str]]()
        for nodes in (order[:len(order) * 9 // 10], order[len(order) * 9 // 10:]):
            air, time = self.air_of(nodes, index), len(nodes) * (phase.end - phase.start)
            beats = [self.box_of[node].machine.get(index, {}) for node in nodes if node in self.box_of]
            for name, cell in {
                "had been off": f"{sum(any(left < phase.end for left, _ in self.hour.absences.get(n, [])) for n in nodes) / len(nodes):.0%}",
                "km from the post": f"{quantile((math.dist(self.hour.positions[0], self.hour.positions[n]) for n in nodes), 0.5) / 1000:.0f}",
                "links could bring": f"{air['room_in'] / time:.0f}", "frames that came": f"{air['got'] / time:.0f}",
                "box overloaded": f"{sum(b.get('overloaded', 0) for b in beats) / max(1, sum(b.get('beats', 0) for b in beats)):.0%}",
            }.items():
                line.setdefault(name, []).append(cell)
        return {name: " / ".join(cells) for name, cells in line.items()}


if __name__ == "__main__":
    if len(sys.argv) < 4:
        sys.exit(__doc__)
    scenario, result, *folders = map(pathlib.Path, sys.argv[1:])
    run = Run(Hour(scenario), result, folders)
    for title, line in (("Seconds after a phase's end until tablets had its last update", run.finishing),
                        ("Single updates at tablets that never left: typical, slowest 1%, in seconds", run.single_updates),
                        ("How the time was spent", run.time_spent), ("The first 90% / the last 10%", run.the_last)):
        table(title, [{"phase": f"{p.start:.0f}-{p.end:.0f} s: {p.name}", **line(i)} for i, p in enumerate(run.hour.phases)])
