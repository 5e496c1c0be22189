"""A losing post accepts a boat's report, many readings, and 30 more of its reports. While the winner publishes those again,
the boat is back for a moment. Once that is done it starts again, and its next report must be published."""
import itertools
import json
import time

from common import level, must, promote, status
from stage import Reader, accepting, bulk, finish, mesh, until

BOAT = 6


def waiting() -> int:
    return len(json.load(m.ask(BOAT, "/v1/outbox"))["waiting"])


def has(text: str) -> bool:
    return any(got == text for _, got, _ in reader.got)


m = mesh(7, [*itertools.combinations(range(3), 2), *itertools.combinations(range(3, 6), 2), (2, 4), (1, BOAT), (5, BOAT)], spares=(3,))
m.start(*m.nodes)
accepting(m)
bulk(m, "before", 1)
level(m, 0, *m.nodes)
m.split([3, 4, 5])
promote(m, 3)
accepting(m)
for i in range(31):
    must(m, BOAT, "send", f"note-{i}")
    if i == 0:
        assert until(lambda: not waiting(), 30)
        bulk(m, "gauges", 5000)
assert until(lambda: not waiting(), 30)
time.sleep(1)
m.links = dict.fromkeys(m.links, 400)
reader = Reader(m, 3)
m.split([BOAT])
assert until(lambda: has("note-0"), 60)
m.split()
assert until(lambda: waiting() == 30 or has("note-30"), 30)
time.sleep(0.7)
m.kill(BOAT)
assert until(lambda: has("note-30"), 55)
m.start(BOAT)
assert until(lambda: status(m, BOAT)["links"], 30)
must(m, BOAT, "send", "new")
finish(until(lambda: has("new"), 100), f"the new report is {'published' if has('new') else 'not published'}, and {waiting()} wait")
