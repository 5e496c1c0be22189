#!/usr/bin/env python3
"""U14, U32. reports.md: the state "goes by the order of sending".

On 89f110f, in a split with a promoted spare, a boat sends "safe" under a key and then "sinking". Its disk is emptied, and its retry of "safe"
gets the first number. The site is upgraded, and the sides meet.

Expected: the state keeps "sinking".
Happens: the boat sends its retry again, whose file has no mark, and every state has "safe". `control` leaves out the retry.
"""
from common import *

m = mesh(7, [(0, 1), (0, 2), (1, 2), (2, 3), (3, 4), (3, 5), (4, 5), (0, 6), (4, 6)], spares=[4], binary=beside("89f110f"))
m.start(*m.nodes), accepting(m), bulk(m, "before", 20)
assert until(lambda: all(m.status(n)["delivered"] == 20 for n in m.nodes), 30)


def send(text: str, key: str) -> tuple[str, int]:
    code, answer = until(lambda: (lambda a: a[0] == 200 and a)(ask(m, 6, "POST", "/v1/outbox?subject=sos&urgent=true", text.encode(), key)), 30) or (0, {})
    assert code == 200 and (seq := until(lambda: ask(m, 6, "GET", f"/v1/outbox/{answer['id']}")[1].get("seq"), 60)), f"{text} is not published"
    return answer["id"], seq


m.split([3, 4, 5]), m.promote(0, wait=30), m.promote(4, times=2, wait=30), accepting(m, 0), accepting(m, 4), bulk(m, "spare", 5, 4)
id, first = send("safe", "call-1")
_, last = send("sinking", "call-2")
m.kill(6), shutil.rmtree(m.log(6)), m.start(6)
assert until(lambda: m.status(6)["delivered"] >= last, 40) and ask(m, 6, "GET", f"/v1/outbox/{id}")[0] == 404
assert CONTROL or send("safe", "call-1")[1] == first
time.sleep(5)
assert list(values_at(m, 0).values()) == ["sinking"]
m.kill(*m.nodes)
m.binary = BIN
m.start(*m.nodes), time.sleep(5), m.promote(4, times=3, wait=30), accepting(m, 4)
m.split()
assert until(lambda: any(u.get("text") == "sinking" for u in stream(m, 4)), 90), "the branch does not come back"
states = lambda: [text for n in m.nodes for text in values_at(m, n).values()]
time.sleep(10)
good = until(lambda: states() == ["sinking"] * 7, 20)
finish(good, f"the stream has {[(u['seq'], u['text'], u.get('recovered', False)) for u in stream(m, 4) if u.get('sender') and u.get('text')]}; the nodes' states have {states()}")
