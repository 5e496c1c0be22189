"""A tablet restarts, and its program sends 40 reports again under their keys while the post's reads fail. Each must come once."""
import collections
import json
import time

from cards import failing_reads
from common import level, stream
from stage import accepting, bulk, finish, mesh, until


def send(i: int) -> None:
    assert m.ask(3, "/v1/outbox", b"report-%d" % i, {"Idempotency-Key": f"key-{i}"}).status == 200


def all_sent() -> bool:
    return not json.load(m.ask(3, "/v1/outbox"))["waiting"]


m = mesh(4, [(0, 1), (0, 2), (1, 2), (2, 3)])
m.start(*m.nodes)
accepting(m)
assert until(lambda: m.status(3)["name"], 30)
for i in range(40):
    send(i)
    bulk(m, f"map{i}", 100)
assert until(all_sent, 30)
m.links = dict.fromkeys(m.links, 200)
m.shape()
m.kill(3)
m.start(3)
time.sleep(12)
level(m, 0, 3)
with failing_reads(m, 0):
    for i in range(40):
        send(i)
        time.sleep(0.1)
accepting(m)
assert until(all_sent, 90)
time.sleep(2)
level(m, 0, 1)
copies = collections.Counter(u["text"] for u in stream(m, 1) if u.get("sender") and u.get("text") and not u.get("recovered"))
assert len(copies) == 40
finish(not (twice := copies.total() - 40), f"{twice} of 40 reports are in the stream twice")
