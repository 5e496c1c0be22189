#!/usr/bin/env python3
"""reports.md: the state "goes by the order of sending"; an urgent report "still comes if a neighbour has it"; after a lost disk "send it again under its key".

Out of reach beside a neighbour, a boat sends "safe" under a key and then the SOS "sinking". The neighbour saves both. The boat's disk is emptied,
and it comes into reach first. It gets 404 for "safe", and sends it again under its key. Then the neighbour returns.

Expected: the state ends with "sinking".
Happens: "sinking" is published after "safe", and every state still has "safe" for good.
`control` leaves out the retry.
"""
from common import *

m = mesh(5, [(0, 1), (0, 2), (1, 2), (0, 3), (3, 4), (2, 4)])
m.start(*m.nodes), accepting(m), bulk(m, "before", 20)
assert until(lambda: all(m.status(n)["delivered"] == 20 for n in m.nodes), 30)


def send(text, key):
    code, answer = until(lambda: (lambda a: a[0] == 200 and a)(ask(m, 3, "POST", "/v1/outbox?subject=sos&urgent=true", text.encode(), key)), 30) or (0, {})
    assert code == 200
    return answer["id"]


m.split([3, 4])
id = send("safe", "call-1")
send("sinking", "call-2")
kept = lambda: [r for r in ask(m, 3, "GET", "/v1/outbox")[1]["waiting"] if r.get("reason") == "this tablet has no way to the post"]
assert until(lambda: len(kept()) >= 2, 40), "the neighbour has no copies"
m.kill(3), shutil.rmtree(m.log(3)), m.split([4]), m.start(3)
assert until(lambda: m.status(3)["delivered"] >= 20, 40) and ask(m, 3, "GET", f"/v1/outbox/{id}")[0] == 404
assert CONTROL or send("safe", "call-1") and until(lambda: ask(m, 3, "GET", f"/v1/outbox/{id}")[1].get("seq"), 60)
m.split()
assert until(lambda: any(u.get("text") == "sinking" for u in stream(m, 0)), 90), "the neighbour does not bring it"
states = lambda: [text for n in m.nodes for text in values_at(m, n).values()]
good = until(lambda: states() == ["sinking"] * 5, 30)
finish(good, f"the stream has {[(u['seq'], u['text']) for u in stream(m, 0) if u.get('sender') and u.get('text')]}; the nodes' states have {states()}")
