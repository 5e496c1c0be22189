"""Judges a record by the promises. To judge a saved one again: checks.py record.ndjson

Each check yields a promise's name, whether it was kept in one instance, and the evidence.
"""
import collections
import datetime
import json
import math
import operator
import sys
import urllib.parse
from collections.abc import Iterable, Iterator
from typing import Any

Fields = dict[str, Any]
Verdicts = Iterator[tuple[str, bool, object]]

HEARING_TIME = 10  # seconds in which a reader learns that the site is whole
COPY_TIME, LONGEST_CALL = 5, 3072  # a neighbour must save a report of up to so many bytes in that time


def number(cursor: str) -> int:
    return int(cursor.split("@")[0])


def term(cursor: str) -> int:
    return int(cursor.split(".")[1])


def seconds(update: Fields) -> float:
    return datetime.datetime.fromisoformat(update["time"].replace("Z", "+00:00")).timestamp()


def node_of(member: str) -> int:
    return 0 if member == "post" else int(member.split("-")[1])


def grouped(entries: Iterable[Fields], key: str) -> dict[Any, list[Fields]]:
    groups = collections.defaultdict(list)
    for entry in entries:
        groups[entry.get(key)].append(entry)
    return groups


class Record:
    def __init__(self, entries: list[Fields]) -> None:
        self.of = grouped(entries, "kind")
        self.final = [e["update"] for e in self.of["final"]]
        self.made = {e["name"]: e for e in self.of["made"]}
        self.copies = grouped((u for u in self.final if not u.get("again")), "name")
        self.at_cursor = {u["cursor"]: u for u in [e["update"] for e in self.of["read"]] + self.final}
        self.tries = grouped(self.of["publish"] + self.of["put"], "key")
        self.read_at = {e["update"]["cursor"]: float(e["at"]) for e in reversed(self.of["read"])}
        self.sends = grouped(self.of["send"], "key")
        self.faults = self.of["stopped"] + self.of["split"] + self.of["promoted"]
        self.keys = {e["answer"]["cursor"]: e["key"] for e in self.answered("publish") + self.answered("put")}
        self.branched = bool(self.of["branch"]) or any("origin" in u for u in self.final)
        self.before: dict[str, str] = {}  # each cursor's predecessor, as some reader of the whole stream had them
        for who, events in grouped(sorted(self.of["read"] + self.of["branch"], key=operator.itemgetter("at")), "who").items():
            cursors = [e["resume"] if e["kind"] == "branch" else e["update"]["cursor"] for e in events if who.startswith("stream")]
            self.before |= {b: a for a, b in zip(cursors, cursors[1:]) if number(b) == number(a) + 1}

    def is_kept(self, cursor: str) -> bool:
        return 0 < number(cursor) <= len(self.final) and self.final[number(cursor) - 1]["cursor"] == cursor

    def history(self, cursor: str) -> list[Fields]:
        """The updates up to a cursor, in the stream or on a branch. There are none if no reader had that branch."""
        branch = []
        while not self.is_kept(cursor):
            if cursor not in self.before or cursor not in self.at_cursor:
                return []
            branch.append(self.at_cursor[cursor])
            cursor = self.before[cursor]
        return self.final[:number(cursor)] + branch[::-1]

    def answered(self, kind: str) -> list[Fields]:
        return [e for e in self.of[kind] if e["code"] == 200]

    def first_read(self, update: Fields) -> float:
        return self.read_at.get(update["cursor"], math.inf)

    def lost_disk(self, node: int, since: float, until: float = math.inf) -> bool:
        return any(e["node"] == node and since < e["at"] < until for e in self.of["disk lost"])

    def tries_of(self, update: Fields) -> list[Fields]:
        """The requests that published it. A removal or a file has no name of its own, so it is found by its cursor."""
        key = update["name"] if update["name"] in self.tries else self.keys.get(update["cursor"]) or self.keys.get(update.get("origin"))
        return self.tries.get(key, [])

    def accepted_at(self, update: Fields) -> float:
        return min((float(e["at"]) for e in self.tries_of(update) if e["code"] == 200), default=math.inf)

    def is_older_retry(self, retry: Fields, other: Fields) -> bool:
        """Whether a post may have taken the first update more than once, and first before the other was accepted."""
        taken = [e for e in self.tries_of(retry) if e["code"] in (0, 200, 504)]
        return len(taken) > 1 and taken[0] not in self.tries_of(other) and taken[0]["began"] < self.accepted_at(other)

    def in_trouble(self, at: float, *also: str) -> bool:
        """Whether a node had been stopped or cut off since the site was last whole."""
        since = max((e["at"] for e in self.of["whole"] if e["at"] < at - HEARING_TIME), default=0)
        return any(since < e["at"] < at for kind in ("stopped", "split", *also) for e in self.of[kind])

    def has_keeper(self, node: int, queued: float) -> bool:
        """Whether a neighbour whose disk has lasted was linked to the node for long enough to save a report."""
        since, until = queued - HEARING_TIME, queued + COPY_TIME

        def is_troubled(n: int, start: str, end: str) -> bool:
            return any(e["at"] < until and n in e.get("nodes", [n]) and not any(n in f["nodes"] and e["at"] < f["at"] < since for f in self.of[end])
                       for e in self.of[start])
        neighbours = [a + b - node for e in self.of["links"] for a, b in e["pairs"] if node in (a, b)]
        return not is_troubled(node, "split", "joined") and not is_troubled(node, "stopped", "started") and any(
            not is_troubled(n, "stopped", "started") and not self.lost_disk(n, queued) for n in neighbours)

    def out_of_reach(self, node: int, since: float, until: float) -> bool:
        """Whether the node was stopped, or had no link, for all of that time."""
        def ended(kind: str, after: float) -> bool:
            return any(node in e["nodes"] and after < e["at"] < until for e in self.of[kind])
        return any(node in e["nodes"] and e["at"] < since and not ended(end, e["at"])
                   for start, end in (("stopped", "started"), ("alone", "joined")) for e in self.of[start])


def operation(r: Record) -> Verdicts:
    yield "operation", bool(r.final), "the stream is empty"
    for e in r.of["trouble"] + r.of["hole"]:
        yield "operation", False, e


def stream(r: Record) -> Verdicts:
    for seq, u in enumerate(r.final, 1):
        yield "prefix/consecutive", u["seq"] == seq, u
        yield "prefix/time", "time" in u, u
    for u in r.at_cursor.values():
        if u["name"] and not u.get("subject", "").startswith("files/"):
            made = r.made.get(u["name"], {})
            yield "prefix/as-sent", all((u.get(f) or None) == (made.get(f) or None) for f in ("sha", "urgent", "subject", "sender")), (u, made)
            yield "durable/delivered", bool(r.copies[u["name"]]), u
    for who, events in grouped(sorted(r.of["read"] + r.of["branch"], key=operator.itemgetter("at")), "who").items():
        held: list[Fields] = []
        for e in events:
            if e["kind"] == "branch":
                held = [u for u in held if u["seq"] <= number(e["resume"])]
            else:
                held.append(e["update"])
                yield "prefix/one-cursor", e["update"] == r.at_cursor[e["update"]["cursor"]], e
        held = [u for u in held if u["seq"] <= len(r.final)]
        due = [u for u in r.final if who.startswith("stream") or u.get("urgent")]
        yield "prefix/agreement", held == due, (who, len(held), len(due), next(((a, b) for a, b in zip(held, due) if a != b), None))


def publishing(r: Record) -> Verdicts:
    for e in r.answered("publish"):
        name = e["key"] if e["key"] in r.made else ""  # a removal has no body
        if name:
            yield "durable/once", len(r.copies[name]) == 1, (e, r.copies[name])
        if u := r.at_cursor.get(e["answer"]["cursor"]):
            yield "prefix/number", u["name"] == name, (e, u)
    for tries in r.tries.values():
        for e in tries:
            if e["code"] == 200:
                yield "durable/cut-off-post", not r.out_of_reach(e["node"], tries[0]["began"], e["at"]), e


def turn(update: Fields) -> int:
    """Its place in its client's own order."""
    return int(update["name"].split("-")[1])


def in_order(promise: str, updates: list[Fields]) -> Verdicts:
    updates = [u for u in updates if not u.get("recovered")]
    for a, b in zip(updates, updates[1:]):
        yield promise, turn(a) < turn(b), (a, b)


def following(r: Record) -> Verdicts:
    for name in r.made:
        if name.startswith("line-"):
            yield "follow/once", len(r.copies[name]) == 1, (name, r.copies[name])
    yield from in_order("follow/order", [u for u in r.final if u["name"].startswith("line-")])


def report_order(r: Record, reports: list[Fields]) -> Verdicts:
    """Takes one node's notes, or its urgent reports, which are all short. One that comes late has a mark, or follows one that has."""
    for at, late in enumerate(reports):
        passing = next((u for u in reports[:at] if turn(u) > turn(late)), None)
        sends = r.sends[late["name"]]
        was_forgotten = passing and r.lost_disk(sends[0]["node"], sends[0]["began"], r.sends[passing["name"]][-1]["at"])
        is_marked = passing and (passing.get("passed") or late.get("recovered") or was_forgotten and (late.get("passed") or passing.get("recovered")))
        yield "reports/order", not passing or bool(is_marked), (passing, late)


def report_marks(r: Record) -> Verdicts:
    """No client retries a report after its next, and the nodes share a clock. So verdicts follow the true order, and nothing comes again."""
    newest: dict[str, int] = {}
    for u in (u for u in r.final if "sender" in u):
        at = r.first_read(u)
        yield "reports/stamped", "stamp" in u and not u.get("again"), u
        if u.get("unjudged"):
            yield "reports/unjudged", r.in_trouble(at, "promoted"), u
        if u.get("passed"):
            yield "reports/passed", any(e["at"] < at for e in r.faults), u
        if u.get("may_repeat"):
            yield "reports/may-repeat", any(e["at"] < at for e in r.of["disk lost"]), u
        if "subject" in u:
            is_late = turn(u) < newest.get(u["subject"], -1)
            yield "reports/superseded", is_late if u.get("superseded") else not is_late or bool(u.get("unjudged")), u
            newest[u["subject"]] = max(turn(u), newest.get(u["subject"], -1))


def crew_values(updates: list[Fields]) -> dict[str, str]:
    """The last report that was sent on each subject, wherever it stands."""
    return {u["subject"]: u["name"] for u in sorted((u for u in updates if "sender" in u and "subject" in u), key=turn)}


def reports(r: Record) -> Verdicts:
    queued = {name: tries[-1] for name, tries in grouped(r.answered("send"), "key").items()}
    last = crew_values(r.final)
    for name, e in queued.items():
        made = r.made[name]
        yield "reports/once", len(r.copies[name]) <= 1, r.copies[name]
        gave_way = not made["urgent"] and made["subject"] in last and turn({"name": last[made["subject"]]}) > turn(made)
        if not gave_way and (not r.lost_disk(e["node"], e["began"]) or made["size"] <= LONGEST_CALL and r.has_keeper(e["node"], e["at"])):
            yield "reports/kept", bool(r.copies[name]), e
    for e in r.answered("await"):
        if (status := e["answer"]["status"]) == "accepted":
            u = r.at_cursor.get(e["answer"]["cursor"])
            yield "reports/accepted", bool(r.copies[e["name"]]) and (not u or u["name"] == e["name"]), (e, u)
        else:  # its client has sent nothing since, and no fault spoils a file
            yield "reports/waiting", status == "queued", e
    for node in {e["node"] for e in queued.values()}:
        yield from report_order(r, [u for u in r.final if u["name"].startswith(f"report{node}-") and "subject" not in u])
        yield from report_order(r, [u for u in r.final if u["name"].startswith(f"sos{node}-")])
    yield from report_marks(r)
    for e in r.of["state"]:
        if not e["partial"] and (history := r.history(e["cursor"] or "0")):
            held, due = {s: name for s, name in e["values"].items() if s.startswith("crews/")}, crew_values(history)
            yield "reports/latest", held == due, (e["node"], e["cursor"], held.items() ^ due.items())


def receipts(r: Record) -> Verdicts:
    tries, saved, last = grouped(r.of["ack"], "name"), r.answered("ack"), {}
    for e in r.answered("roll"):
        lists, name = e["answer"], e["answer"].get("text", "").split(" ")[0] or r.at_cursor[e["answer"]["cursor"]]["name"]
        listed = sorted(map(node_of, lists["acknowledged"] + lists["received"] + lists["missing"]))
        yield "receipts/one-list", listed == [n for n in range(7) if n != e["node"]], e
        for node in map(node_of, lists["acknowledged"]):
            yield "receipts/only-acknowledged", any(t["node"] == node and t["began"] < e["at"] and t["code"] != 404 for t in tries[name]), (node, e)
        for node in map(node_of, lists["received"]):
            yield "receipts/only-received", not r.out_of_reach(node, r.made[name]["at"], e["at"]), (node, e)
        if e.get("end"):
            last[name] = e
    for name in r.made:
        if name.startswith("order"):
            yield "receipts/all-received", name in last and not last[name]["answer"]["missing"], (name, last.get(name))
    for ack in saved:
        if (roll := last.get(ack["name"])) and roll["node"] != ack["node"] and not r.lost_disk(ack["node"], ack["began"]):
            yield "receipts/all-acknowledged", ack["node"] in map(node_of, roll["answer"]["acknowledged"]), (ack, roll)
    first_cursors = {u.get("origin", cursor): u["name"] for cursor, u in r.at_cursor.items()}
    for e in r.answered("acks"):
        names = {first_cursors.get(cursor) for cursor in e["answer"]}
        for ack in saved:
            if ack["node"] == e["node"] and ack["at"] < e["began"] and not r.lost_disk(e["node"], ack["began"], e["at"]):
                yield "receipts/remembered", ack["name"] in names, (ack, e["at"])


def fold(updates: list[Fields]) -> dict[str, Fields]:
    """The last update of each subject that is not superseded. Crews' subjects go by another rule."""
    table: dict[str, Fields] = {}
    for u in updates:
        if (subject := u.get("subject")) and not subject.startswith("crews/") and not u.get("superseded"):
            table[subject] = u
    return table


def times(updates: Iterable[Fields]) -> Iterator[float]:
    return (seconds(u) for u in updates if not u.get("recovered"))


def late_updates(r: Record) -> Verdicts:
    """The nodes share a clock. A retry is as old as its first copy, so a later time alone proves nothing if a branch had that update too."""
    table: dict[str, Fields] = {}
    kept = {u["cursor"] for u in r.final}
    stranded = {u["name"] for cursor, u in r.at_cursor.items() if cursor not in kept}
    for u in (u for u in r.final if "sender" not in u):
        held = table.get(u.get("subject", ""))
        if u.get("unjudged") and not u.get("recovered"):
            yield "state/unjudged", r.in_trouble(r.first_read(u), "promoted"), u
        if u.get("again"):
            first = [v for v in r.final[:u["seq"] - 1] if v.get("origin", v["cursor"]) == u.get("origin") and v["sha"] == u["sha"]]
            yield "state/again", bool(first) and bool(r.of["promoted"]) and held is not None and r.is_older_retry(held, u), (u, held)
        elif u.get("superseded") and "subject" in u:
            yield "state/exact", held is not None and seconds(held) >= seconds(u), ("superseded by an older one", u, held)
        elif held and "origin" in u and held["name"] not in stranded:
            yield "state/exact", seconds(u) >= seconds(held), ("replaced a newer one", u, held)
        table |= fold([u])


def last_values(r: Record) -> Verdicts:
    """This goes by the clients' own times, and not by the post's marks: no value stays if another was first offered after its acceptance."""
    table = fold(r.final)
    for tries in r.tries.values():
        path, _, query = tries[0]["path"].partition("?")
        subject = urllib.parse.parse_qs(query).get("subject", [path.removeprefix("/v1/")])[0]
        if subject in table and any(e["code"] == 200 for e in tries):
            yield "state/latest", tries[0]["began"] < r.accepted_at(table[subject]), (table[subject], tries[0])


def state(r: Record) -> Verdicts:
    at_number = grouped(r.at_cursor.values(), "seq")
    kept = {u["cursor"] for u in r.final}
    standing = {*map(term, kept)} - {*map(term, r.at_cursor.keys() - kept)}
    yield from late_updates(r)
    for e in r.of["state"]:
        yield "state/whole", not e["partial"] or not e["end"] and r.in_trouble(e["at"]), (e["node"], e["at"])
        strays = {s: name for s, name in e["values"].items() if not s.startswith("files/") and r.made.get(name, {}).get("subject") != s}
        yield "state/as-sent", not strays, (e["node"], e["at"], strays)
        if e["partial"]:
            continue
        seq = number(e["cursor"] or "0")
        if not r.branched or e["term"] in standing:
            yield "state/fresh", seq >= e["delivered"], (e["node"], e["at"], e["cursor"], e["delivered"])
        if e["end"]:
            yield "state/fresh", seq >= len(r.final), (e["node"], e["cursor"], len(r.final))
        if not (history := r.history(e["cursor"] or "0")):
            continue
        table, later = fold(history), r.final[seq:] if r.is_kept(e["cursor"]) else []
        # Values expire by packets' times. Readers do not see those of empty packets or recovered updates, so they are only bounded.
        earliest = next(times(reversed(history)), 0)
        latest = min(e["wall"], max([next(times(later), math.inf), *times(at_number[seq + 1])]))
        if r.in_trouble(e["at"]):  # a node that hears no post counts on by itself
            latest = e["wall"]
        for subject in table.keys() | {s for s in e["values"] if not s.startswith("crews/")}:
            u = table.get(subject, {"removed": True})
            deadline = seconds(u) + u["expires_s"] if "expires_s" in u else math.inf
            gone = u.get("removed") or deadline < earliest
            right = [None] if gone else [u["name"]] + [None] * ("expires_s" in u and deadline <= latest)
            yield "state/exact", e["values"].get(subject) in right, (e["node"], e["at"], e["cursor"], subject, e["values"].get(subject), u)


def files(r: Record) -> Verdicts:
    versions, table = grouped(r.of["version"], "file"), fold(r.final)
    for name, made in versions.items():
        listed = [u["name"] for u in r.final if u.get("subject") == f"files/{name}" and not u.get("again")]  # late_updates judges those
        put = [e["sha"] for e in made]
        miscounted = [(s, put.count(s), listed.count(s)) for s in {*put, *listed} if put.count(s) != listed.count(s)]
        yield "files/once", sorted(listed) == sorted(put), (name, miscounted)
        if not r.branched:
            yield "files/once", listed == put, (name, "out of order")
    for e in r.answered("put"):
        u = r.at_cursor.get(e["answer"]["cursor"])
        right = e["answer"]["sha256"] == e["sha"] and (not u or (u["name"], u.get("subject")) == (e["sha"], f"files/{e['file']}"))
        yield "files/answer", right, (e, u)
    for e in r.of["get"]:
        yield "files/kept", e["code"] != 410, e
        if e["code"] in (200, 206):
            yield "files/bytes", e["sha"] == e["etag"] and any(v["sha"] == e["sha"] and v["at"] < e["at"] for v in versions[e["file"]]), e
            if e["end"]:
                yield "files/latest", e["sha"] == table[f"files/{e['file']}"]["name"], e


def report(entries: list[Fields]) -> list[str]:
    """Prints how often each promise was judged, and the first evidence against it. Returns those that were broken."""
    record, broken = Record(entries), collections.defaultdict(list)
    judged: collections.Counter[str] = collections.Counter()
    for check in (operation, stream, publishing, following, reports, receipts, state, last_values, files):
        before = judged.total()
        for promise, kept, evidence in check(record):
            judged[promise] += 1
            if not kept:
                broken[promise].append(evidence)
        if judged.total() == before:
            broken["operation"].append(f"{check.__name__} had nothing to judge")
    for promise, count in sorted(judged.items()):
        against = broken.get(promise, [])
        print(f"{promise}: {f'BROKEN {len(against)} of' if against else 'kept'} {count}", *(f"\n    {str(e)[:1200]}" for e in against[:3]))
    return sorted(broken)


if __name__ == "__main__":
    with open(sys.argv[1]) as lines:
        sys.exit(bool(report([json.loads(line) for line in lines])))
