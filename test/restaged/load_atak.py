"""Crews in ATAK through kills, splits and automatic takeovers, and a check of what each ATAK ends with.

    load_atak.py PROGRAM SEED FAULT...      faults: post split tablet bridge away"""
import collections
import os
import random
import re
import subprocess
import sys
import threading
import time
import uuid
from typing import Any

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../open/kit"))
from crews import Atak, Map, event, finish, now, quiet, serve, site, spawn

# This follows a message that came from tablet to tablet, ahead of the stream.
HEARD = re.compile(r" \(Sent at [^()]* UTC, by its tablet's clock\. When it came here, it was not known to have reached the command post\.\)$")
rng, kinds, boats = random.Random(sys.argv[2]), sys.argv[3:], [1, 2, 4, 5, 6]
m = site(7, spares=[3], flags={n: ["--max-links", "12"] for n in range(7)})
bridges = {n: serve(m, n) for n in boats}
crews, gates = {n: Atak(n) for n in boats}, {n: threading.Lock() for n in boats}
calling: dict[int, bool] = {}
markers: dict[tuple[int, str], str | None] = {}
said: dict[str, int] = {}
orders: list[str] = []
done = threading.Event()


def work(n: int, r: random.Random) -> None:
    crew, count = crews[n], 0
    while not done.is_set():
        with gates[n]:
            what, count = r.random(), count + 1
            if what < 0.06:
                crew.safe() if calling.get(n) else crew.sos()
                calling[n] = not calling.get(n)
            elif what < 0.1 and calling.get(n):
                crew.sos()
            elif what < 0.2:
                said[f"chat-{n}-{count}"] = n
                crew.say(f"chat-{n}-{count}")
            elif what < 0.6:
                markers[n, (uid := f"m{r.randrange(40)}")] = f"{count / 1000:.3f}"
                crew.marker(uid, markers[n, uid])
            elif what < 0.7:
                markers[n, (uid := f"m{r.randrange(40)}")] = None
                crew.send(event(str(uuid.uuid4()), "t-x-d-d", 20, detail=f'<link uid="{uid}" relation="none" type="none"/><__forcedelete/>'))
            else:
                crew.position(count / 1000)
        time.sleep(0.25)


def dispatch() -> None:
    count = 0
    while not done.is_set():
        count += 1
        if m.cli("publish", "--urgent", "--node", f"{m.api(0)},{m.api(3)}", f"order-{count}").returncode == 0:
            orders.append(f"order-{count}")
        time.sleep(2)


def strike(kind: str, post: int, n: int, nap: float) -> None:
    if kind in ("post", "tablet"):
        m.kill(victim := post if kind == "post" else n)
        time.sleep(nap if kind == "post" else nap / 2)
        m.start(victim)
    elif kind == "split":
        m.split([post] + rng.sample(boats, 2))
        spawn(m.binary, "publish", "--node", m.api(3 - post), "--patience", "15s", "wake", stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        if rng.random() < 0.6:
            time.sleep(3)
            m.promote(3 - post)
        time.sleep(nap)
        m.split()
    elif kind == "away":
        m.split([n])
        time.sleep(nap)
        m.split()
    elif kind == "bridge":
        with gates[n]:
            bridges[n].stop()
            bridges[n] = serve(m, n)
            crews[n].connect()


def shown(crew: Any, by: int, uid: str) -> Any:
    return (e := crew.items.get(f"crews/tablet-{by}/{uid}")) is not None and e.find("point").get("lat") or None


threads = [threading.Thread(target=work, args=(n, random.Random(f"{n}{sys.argv[2]}"))) for n in boats] + [threading.Thread(target=dispatch)]
for thread in threads:
    thread.start()
end = now() + float(os.environ.get("SECONDS_OF_LOAD", 100))
while not done.is_set():
    time.sleep(rng.uniform(2, 8))
    kind, post = rng.choice(kinds), max((0, 3), key=lambda n: (bool((s := m.status(n))["accepting"]), s["term"]))
    n, nap = rng.choice(boats), rng.uniform(10, 25)
    if now() > end:
        kind = kinds[0]
        threading.Timer(nap - 3, done.set).start()
    m.say(kind, "with the post at", post)
    strike(kind, post, n, nap)
for thread in threads:
    thread.join()
m.mend()
time.sleep(15)
quiet(m, 6, still=25, seconds=120)
serve(m, 3)
time.sleep(5)
crews[3], screen = Atak(3), Map(m, 0)
time.sleep(5)

faults: dict[str, list[Any]] = collections.defaultdict(list)
for n, crew in crews.items():
    texts = collections.Counter(HEARD.sub("", line["text"]).split()[-1] for line in crew.lines)
    faults["chat"] += [(n, text, texts[text]) for text, by in said.items() if by != n and texts[text] != 1]
    faults["order"] += [(n, text, texts[text]) for text in orders if texts[text] != 1]
    faults["alert"] += [(n, by, on) for by, on in calling.items() if by != n and on != (f"crews/tablet-{by}/{crews[by].uid}-9-1-1" in crew.alerts)]
    faults["marker"] += [(n, by, uid, lat, shown(crew, by, uid)) for (by, uid), lat in markers.items() if by != n and shown(crew, by, uid) != lat]
    faults["not sent"] += [(n, text) for text in crew.notices() if "NOT SENT" in text]
faults["map"] = sorted({f"tablet-{n}" for n, on in calling.items() if on} ^ {r["sender"] for r in screen.reports("sos").values()})
recovered = sum(r for _, _, r in m.updates(6, 1, m.status(6)["delivered"]))
print({what: cases[:8] for what, cases in faults.items() if cases}, "recovered:", recovered)
totals = {what: len(cases) for what, cases in faults.items() if cases}
finish(not totals, f"{len(said)} messages, {len(orders)} orders, {len(markers)} markers: {totals}")
