#!/usr/bin/env python3
"""api.md: "A retry is as old as its first copy"; reports.md: the state "goes by the order of sending".

In a split with a promoted spare, a boat sends "safe" under a key and then the SOS "sinking", on the post's side. Both are published.
Its disk is emptied, and it crosses to the spare's side. It catches up, gets 404 for "safe", and sends it again under its key. The sides meet.

Expected: the state ends with "sinking", as it does for the post's own retried values.
Happens: the retry keeps the rank of the boat's new run, and every state has "safe" for good.
`control` leaves out the retry.
"""
from common import *

m = mesh(7, [(0, 1), (0, 2), (1, 2), (2, 3), (3, 4), (3, 5), (4, 5), (0, 6), (4, 6)], spares=[4])
m.start(*m.nodes), accepting(m), bulk(m, "before", 20)
assert until(lambda: all(m.status(n)["delivered"] == 20 for n in m.nodes), 30)


def send(text, key):
    code, answer = until(lambda: (lambda a: a[0] == 200 and a)(ask(m, 6, "POST", "/v1/outbox?subject=sos&urgent=true", text.encode(), key)), 30) or (0, {})
    assert code == 200 and until(lambda: ask(m, 6, "GET", f"/v1/outbox/{answer['id']}")[1].get("seq"), 60), f"{text} is not published"
    return answer["id"]


m.split([3, 4, 5]), m.promote(0, wait=30), m.promote(4, times=2, wait=30), accepting(m, 0), accepting(m, 4), bulk(m, "spare", 5, 4)
id = send("safe", "call-1")
send("sinking", "call-2")
assert list(values_at(m, 0).values()) == ["sinking"]
m.kill(6), shutil.rmtree(m.log(6)), m.split([3, 4, 5, 6]), m.start(6)
assert until(lambda: m.status(6)["delivered"] >= 25, 40) and ask(m, 6, "GET", f"/v1/outbox/{id}")[0] == 404
CONTROL or send("safe", "call-1")
m.split()
assert until(lambda: any(u.get("text") == "sinking" for u in stream(m, 4)), 90), "the branch does not come back"
states = lambda: [text for n in m.nodes for text in values_at(m, n).values()]
good = until(lambda: states() == ["sinking"] * 7, 30)
finish(good, f"the stream has {[(u['seq'], u['text']) for u in stream(m, 4) if u.get('sender') and u.get('text')]}; the nodes' states have {states()}")
