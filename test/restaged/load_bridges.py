"""Sensors and CoT senders under random faults, and a check of the stream and of what ATAK ends with.

    load_bridges.py PROGRAM SEED FAULT...      faults: post stop kill broker cut pause split tablet

Nothing may be lost. No CoT event may come twice, nor a reading unless `kill` or `broker` is among the faults."""
import collections
import json
import os
import random
import re
import signal
import sys
import threading
import time
from typing import Any

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../open/kit"))
from gear import Bridge, Broker, Tak, cot_in, cot_out, event, finish, mqtt, now, quiet, send, sense, site, stream, until

rng, kinds = random.Random(sys.argv[2]), sys.argv[3:]
m = site(7, [(0, 1), (0, 2), (1, 2), (2, 4), (1, 5), (3, 4), (3, 5), (4, 5), (5, 6), (2, 6)], rate=200, padded=True, spares=[3])
broker, spare = Broker(), ["--spare", m.api(3)] * ("split" in kinds)
flags = {"mqtt": ["--topic", "site/#", "--urgent-topic", "site/orders/#", *spare], "cot-in": spare}
bridges = {"mqtt": mqtt(m, *flags["mqtt"]), "cot-in": cot_in(m, *flags["cot-in"])}
out, tak = cot_out(m, 6), Tak()
past: list[Any] = []
sent: dict[str, set[str]] = {"mqtt": set(), "cot-in": set()}
latest: dict[str, str] = {}
done, gate = threading.Event(), {"mqtt": threading.Lock(), "cot-in": threading.Lock()}


def sensors() -> None:
    r, n = random.Random(1), 0
    topics, sizes = ["site/orders/1"] + [f"site/gauge/{i}" for i in range(9)], [20] * 150 + [900] * 150 + [40000]
    while not done.is_set():
        batch = [(r.choice(topics), f"r-{n + i} ".ljust(r.choice(sizes), "x")) for i in range(8)]
        with gate["mqtt"]:
            sense(batch)
        sent["mqtt"] |= {body.split()[0] for _, body in batch}
        n += 8
        time.sleep(0.1)


def senders() -> None:
    r, n = random.Random(2), 0
    types, sizes = ["b-m-p-s-m"] * 9 + ["b-t-f"], [10] * 200 + [30000]
    while not done.is_set():
        batch = [event(f"e-{n + i}", r.choice(types), detail=f"<remarks>{'x' * r.choice(sizes)}</remarks>") for i in range(5)]
        latest[(unit := f"unit-{r.randrange(8)}")] = f"{n / 1e5:.5f}"
        with gate["cot-in"]:
            send(*batch, event(unit, lat=latest[unit]))
        sent["cot-in"] |= {f"e-{n + i}" for i in range(5)}
        n += 5
        time.sleep(0.1)


def again(kind: str, how: signal.Signals) -> None:
    m.say(how.name, kind)
    with gate["cot-in"] if kind == "cot-in" else threading.Lock():
        time.sleep(0.3 * (kind == "cot-in" and how == signal.SIGKILL))
        code = bridges[kind].stop(how)
        assert how == signal.SIGKILL or code == 0, bridges[kind].said()
        past.append(bridges[kind])
        bridges[kind] = cot_in(m, *flags[kind]) if kind == "cot-in" else Bridge(m, kind, *flags[kind])


def strike(kind: str, post: int, nap: float) -> int:
    """Returns the node that is then the post."""
    if kind == "post":
        m.kill(post)
        time.sleep(nap)
        if "stop" in kinds and not spare and rng.random() < 0.5:
            again(rng.choice(list(flags)), signal.SIGTERM)
        m.start(post)
    elif kind in ("stop", "kill"):
        again(rng.choice(list(flags)), signal.SIGTERM if kind == "stop" else signal.SIGKILL)
    elif kind == "broker":
        with gate["mqtt"]:
            m.say("restart broker")
            broker.stop()
            broker.start()
    elif kind == "cut":
        m.split([post])
        time.sleep(nap)
        m.split()
    elif kind == "pause":
        m.kill(post, how=signal.SIGSTOP)
        time.sleep(nap)
        m.kill(post, how=signal.SIGCONT)
    elif kind == "tablet":
        m.kill(6) if rng.random() < 0.5 else m.split([6])
        time.sleep(3 * nap)
        m.mend()
    elif kind == "split":
        m.split([3, 4, 5])
        time.sleep(nap / 2)
        m.promote(post := 3 - post, wait=30)
        time.sleep(nap)
        if "post" in kinds and rng.random() < 0.5:
            m.kill(post)
            time.sleep(4)
            m.start(post)
            time.sleep(5)
        m.split()
        time.sleep(6)
    return post


threads = [threading.Thread(target=work) for work in (sensors, senders)]
for thread in threads:
    thread.start()
post, end = 0, now() + 110
while now() < end:
    time.sleep(rng.uniform(1, 5))
    post = strike(rng.choice(kinds), post, rng.uniform(0, 9))
done.set()
for thread in threads:
    thread.join()
m.mend()
if not spare:  # the bridges then wait for a post that a spare has stood in for, and that waits longer for its role each time
    until(lambda: m.status(0)["accepting"], 180)
time.sleep(10)
quiet(m, 6, still=15, seconds=200)

bodies = stream(m, post)
got = {"mqtt": collections.Counter(json.loads(b)["text"].split()[0] for b in bodies if b.startswith(b"{")),
       "cot-in": collections.Counter(found[1].decode() for b in bodies if (found := re.search(rb'uid="(e-\d+)"', b)))}
faults = {f"{kind} lost": sorted(sent[kind] - got[kind].keys()) for kind in got}
faults |= {f"{kind} twice": [name for name, n in got[kind].items() if n > 1] for kind in got}
late, came = Tak(), now()
time.sleep(5)
faults["connected ATAK lacks"] = sorted(sent["cot-in"] - {e["uid"] for e in tak.got})
faults["connected ATAK has an old position"] = [u for u in latest if [e["lat"] for e in tak.of(u)][-1:] != [latest[u]]]
until(lambda: sent["cot-in"] | latest.keys() <= {e["uid"] for e in late.got}, 55)  # on a busy machine this script reads too slowly for 5 s
took = now() - came
faults["new ATAK lacks"] = sorted(sent["cot-in"] - {e["uid"] for e in late.got})
faults["new ATAK has an old position"] = [u for u in latest if {e["lat"] for e in late.of(u)} != {latest[u]}]
print(collections.Counter(re.sub(r"\d+", "N", line)[:150] for b in [*past, *bridges.values(), out] for line in b.said().splitlines()))
print({what: (len(cases), cases[:4]) for what, cases in faults.items() if cases})
if {"kill", "broker"} & set(kinds):
    del faults["mqtt twice"]
totals = {what: len(cases) for what, cases in faults.items() if cases}
finish(not totals, f"{len(sent['mqtt'])} readings, {len(sent['cot-in'])} events, {m.faults} faults, a new ATAK within {took:.0f} s: {totals}")
