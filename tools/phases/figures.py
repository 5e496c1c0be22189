#!/usr/bin/env python3
"""Prints what a run on several machines carried, how stale it was, what it cost, and what held the post back, as Markdown.

    figures.py SCENARIO.json RESULT.json RUN_FOLDER...

Each box's folder needs the machine.csv of machine.py, and the publisher's the posts.jsonl of posts.py.
"""
import bisect
import functools
import json
import pathlib
import sys
from collections import Counter, defaultdict
from collections.abc import Iterable
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass
from typing import Any

from hour import Hour
from phases import quantile, table
from records import rows

WARM_UP_S = 30  # as for the checker's staleness
MOST_STOLEN = 0.25  # of a machine's time under the load; one that lost more was starved
STRETCH_S = 30
LISTED_BOXES = 12


@dataclass
class Box:
    number: int
    nodes: list[int]
    stale: dict[int, float]  # the 95th percentile, for each tablet that never left
    stolen: float
    stolen_at_worst: float  # in any one stretch
    overloaded: float
    deliveries: int  # this and the next are from the warm-up to the end of the load
    core_seconds: dict[str, float]


def stolen_share(before: dict[str, float], after: dict[str, float]) -> float:
    return (after["stolen_s"] - before["stolen_s"]) / sum(after[name] - before[name] for name in ("busy_s", "idle_s", "iowait_s", "stolen_s"))


def read_box(folder: pathlib.Path, hour: Hour, numbers: list[int], offered: list[float]) -> Box:
    meta, end, stayers = json.loads((folder / "run.json").read_text()), hour.phases[-1].end, set(hour.tablets) - set(hour.absences)
    ages: dict[int, list[float]] = defaultdict(list)
    spans: dict[int, list[int]] = defaultdict(lambda: [0, 0])
    for row in rows(folder, "prefixes"):
        at, node, prefix = float(row["t_s"]), int(row["node"]), int(row["prefix"])
        if at <= WARM_UP_S:
            spans[node] = [prefix, prefix]
        elif at <= end:
            spans[node][1] = prefix
        if node in stayers and WARM_UP_S <= at <= end:
            ages[node].append(max(0, at - offered[min(bisect.bisect(numbers, prefix), len(numbers) - 1)]))
    totals = [{name: float(value) for name, value in row.items()} for row in rows(folder, "machine") if 0 <= float(row["t_s"]) <= end]
    warm = next(total for total in totals if total["t_s"] >= WARM_UP_S)
    beats = [beat for beat in rows(folder, "beats") if beat["final"] == "false"]
    core_seconds, overloaded = {"nodes": 0.0, "radio and readers": 0.0}, 0.0
    for before, beat in zip(beats, beats[1:]):
        period = max(0, min(float(beat["t_s"]), end) - max(float(before["t_s"]), WARM_UP_S))
        core_seconds["nodes"] += period * float(beat["node_cores"])
        core_seconds["radio and readers"] += period * float(beat["box_cores"])
        overloaded += period * (beat["overloaded"] == "true") / (end - WARM_UP_S)
    core_seconds["the whole machine"] = totals[-1]["busy_s"] - warm["busy_s"]
    stolen = stolen_share(totals[0], totals[-1])
    return Box(meta["box"], meta["owns"], {node: sorted(own)[int(0.95 * (len(own) - 1))] for node, own in ages.items()}, stolen,
               max(map(stolen_share, totals, totals[STRETCH_S:]), default=stolen), overloaded,
               sum(last - first for first, last in spans.values()), core_seconds)


def node_named(name: str) -> int:
    """A status gives a member that it has no name for as #number, which is its node's."""
    return 0 if name == "post" else int(name.removeprefix("tablet-").removeprefix("#"))


def term_of(status: dict[str, Any]) -> int:
    return int(status.get("term", 0))


class Run:
    def __init__(self, hour: Hour, result: pathlib.Path, folders: list[pathlib.Path]) -> None:
        self.hour = hour
        self.result: dict[str, Any] = json.loads(result.read_text())
        accepted = sorted((int(row["seq"]), float(row["offered_s"]), float(row["accepted_s"])) for f in folders for row in rows(f, "accepted"))
        if not accepted:
            sys.exit("no update was accepted, or the publisher's folder is missing")
        self.accepted_at = sorted(at for _, _, at in accepted)
        read = functools.partial(read_box, hour=hour, numbers=[seq for seq, _, _ in accepted], offered=[at for _, at, _ in accepted])
        with ProcessPoolExecutor() as pool:
            self.boxes = list(pool.map(read, folders))
        self.box_of = {node: box for box in self.boxes for node in box.nodes}
        self.starved = {node for node, box in self.box_of.items() if box.stolen > MOST_STOLEN}
        statuses = [json.loads(line) for folder in folders for file in folder.glob("posts.jsonl") for line in file.read_text().splitlines()]
        # Where two say that they are the post, the later term counts.
        self.posts = {int(status["t_s"]): status for status in sorted(statuses, key=term_of) if status.get("role") == "post"}
        self.named = Counter(node_named(name) for status in self.posts.values() for name in status.get("falling_behind", []))

    def where(self, node: int) -> str:
        return f"{node} on box {self.box_of[node].number}{' (starved)' * (node in self.starved)}" if node in self.box_of else str(node)

    def staleness(self, boxes: Iterable[Box]) -> str:
        stale = {node: age for box in boxes for node, age in box.stale.items()}
        if not stale:
            return "no such tablet"
        worst = max(stale, key=stale.__getitem__)
        return f"**{stale[worst]:.1f} s** for the worst of {len(stale)}, {self.where(worst)}; {quantile(stale.values(), 0.5):.1f} s for the median"

    def headlines(self) -> list[dict[str, str]]:
        deliveries, offers, accepted = sum(box.deliveries for box in self.boxes), len(self.hour.offers), len(self.accepted_at)
        cost = {part: sum(box.core_seconds[part] for box in self.boxes) / max(deliveries, 1) * 1e6 for part in self.boxes[0].core_seconds}
        lines = {
            "Of the load, accepted": f"**{accepted / offers:.1%}**, {accepted} of {offers}",
            "The first and the last acceptance": f"{self.accepted_at[0]:.1f} s and {self.accepted_at[-1]:.1f} s",
            "The least time that the links allow": f"{self.hour.phases[-1].end + self.result['whole_run']['floor_s']:.1f} s",
            "Stale, p95, tablets that never left": self.staleness(self.boxes),
            "The same, on machines that got three quarters of their time": self.staleness(b for b in self.boxes if b.stolen <= MOST_STOLEN),
            f"The same, on those that did in every {STRETCH_S} s": self.staleness(b for b in self.boxes if b.stolen_at_worst <= MOST_STOLEN),
            "Starved machines": f"{sum(box.stolen > MOST_STOLEN for box in self.boxes)} of {len(self.boxes)}; "
                                f"the median machine lost {quantile((box.stolen for box in self.boxes), 0.5):.0%}",
            "Tablets named as falling behind": f"{len(self.starved & set(self.named))} on those, {len(set(self.named) - self.starved)} elsewhere",
            "µs of a core for each delivery": ", ".join(f"{part} {micros:.0f}" for part, micros in cost.items()),
        }
        return [{"figure": name, "value": value} for name, value in lines.items()]

    def rules(self) -> Iterable[dict[str, str]]:
        """Short is the updates offered less those accepted, so it is negative while a pile is cleared."""
        for phase in self.hour.phases:
            for start in range(int(phase.start), int(phase.end), STRETCH_S):
                end, by_rule = min(start + STRETCH_S, int(phase.end)), defaultdict(list)
                for second in range(start, end):
                    status = self.posts.get(second, {"state": "no answer from a post"})
                    limit = status.get("limit", {"rule": "not held" if status.get("accepting") else status["state"]})
                    by_rule[limit["rule"]].append((second, limit))
                for rule, readings in sorted(by_rule.items(), key=lambda item: -len(item[1])):
                    offered, accepted = (sum(bisect.bisect_left(times, second + 1) - bisect.bisect_left(times, second) for second, _ in readings)
                                         for times in (self.hour.offers, self.accepted_at))
                    rates = [limit["rate_pps"] for _, limit in readings if "rate_pps" in limit]
                    tablets = Counter(node_named(limit["tablet"]) for _, limit in readings if "tablet" in limit)
                    yield {"stretch": f"{start}-{end} s", "rule": rule, "seconds": str(len(readings)),
                           "allowed a second": f"{sum(rates) / len(rates):.0f}" if rates else "",
                           "accepted a second": f"{accepted / len(readings):.0f}", "short": str(offered - accepted),
                           "for tablets": ", ".join(f"{self.where(node)}, {count} s" for node, count in tablets.most_common(3))}

    def worst_boxes(self) -> Iterable[dict[str, str]]:
        most_stolen = sorted(self.boxes, key=lambda box: -box.stolen)[:LISTED_BOXES]
        stalest = sorted(self.boxes, key=lambda box: -max(box.stale.values(), default=0))[:LISTED_BOXES]
        for box in {box.number: box for box in most_stolen + stalest}.values():
            yield {"box": str(box.number), "stolen": f"{box.stolen:.0%}", f"in its worst {STRETCH_S} s": f"{box.stolen_at_worst:.0%}",
                   "overloaded": f"{box.overloaded:.0%}", "stale, p95": f"{max(box.stale.values()):.1f}" if box.stale else "all left",
                   "tablets named": f"{sum(node in self.named for node in box.nodes)} of {len(box.nodes)}",
                   "times named": str(sum(self.named[node] for node in box.nodes))}

    def breaches(self) -> Iterable[dict[str, str]]:
        for finding in self.result["findings"]:
            if self.result["promises"].get(finding["kind"]) is False:
                nodes = set(finding.get("nodes", []))
                yield {"promise": finding["kind"], "finding": finding["text"], "nodes": str(len(nodes)),
                       "on starved machines": str(len(nodes & self.starved)), "named": str(len(nodes & set(self.named)))}


if __name__ == "__main__":
    if len(sys.argv) < 4:
        sys.exit(__doc__)
    scenario, result, *folders = map(pathlib.Path, sys.argv[1:])
    run = Run(Hour(scenario), result, folders)
    for title, lines in (("The run", run.headlines()), ("Whom the broken promises were about", list(run.breaches())),
                         ("What held the post back", list(run.rules())), ("The most starved machines, and the stalest", list(run.worst_boxes()))):
        if lines:
            table(title, lines)
