"""A relay leaves with a boat's SOS, which arrives by another way. Much later it meets a promoted spare that lacks the history.
The SOS must come once, or else again under its first stamp and marked `may_repeat`: see journal/bugs/report-in-doubt-can-come-twice.md."""
import pathlib
import time

from common import stream
from stage import Reader, accepting, bulk, feed, finish, mesh, until

BOAT, RELAY, SPARE, LATE, SOS = 3, 4, 5, [5, 6, 7], b"SOS: taking water"


def relay_has_saved_it() -> bool:
    try:
        return any(path.is_file() and SOS in path.read_bytes() for path in pathlib.Path(m.log(RELAY)).iterdir())
    except FileNotFoundError:
        return False


m = mesh(8, [(0, 1), (0, 2), (1, 2), (2, 3), (2, 4), (3, 4), (4, 5), (5, 6), (5, 7), (6, 7), (1, 6)], spares=[SPARE])
m.links[1, 6], m.cut = 40, {(2, BOAT), (BOAT, 2)}
m.shape()
m.start(0, 1, 2, BOAT, RELAY)
accepting(m)
bulk(m, "morning", 2500)
assert until(lambda: m.status(BOAT)["delivered"] == 2500, 30)
m.split([BOAT, RELAY])
assert m.ask(BOAT, "/v1/outbox?urgent=true", SOS).status == 200
assert until(relay_has_saved_it, 20)
m.split([RELAY])
assert until(lambda: m.status(0)["delivered"] == 2501, 40)
bulk(m, "noon", 6000)

m.start(*LATE)
assert until(lambda: all(m.status(n)["name"] for n in LATE), 10)
readers, live = [Reader(m, n, "--from", "latest") for n in LATE], feed(m, "live", 5)
assert until(lambda: all(len(r.got) > 5 for r in readers), 60)
live.kill()
time.sleep(2)
m.split([RELAY], LATE)
m.promote(SPARE)
accepting(m, SPARE, 60)
assert m.status(SPARE)["history_missing"]
before = len(readers[0].got)
m.split([RELAY, *LATE])
until(lambda: len(readers[0].got) > before, 20)
m.links[1, 6] = 0
m.split()
assert until(lambda: not (s := m.status(SPARE))["history_missing"] and s["delivered"] > 8501 and m.status(0)["state"] == "fenced", 120)
first, *others = (u for u in stream(m, SPARE) if u.get("text") == SOS.decode())
marks = [bool(u.get("may_repeat")) and u["stamp"] == first["stamp"] for u in others]
finish(marks in ([], [True]), f"the SOS came {1 + len(others)} times, and its repeats are marked: {marks}")
