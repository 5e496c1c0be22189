"""The post's disk dies between two updates, and publishers go on. Within a minute its status must say so, and that it is not accepting."""
import itertools
import json
import time

from cards import Card, start_copied_site
from common import level, site
from stage import bulk, finish, now

m = site(3, padded=True)
card = Card(m, 0, 100)
start_copied_site(m)
bulk(m, "a", 1000)
level(m, 0, 1, 2)
time.sleep(6)
card.die()
began = now()
for i in itertools.count():
    answer = json.load(m.ask(0, "/v1/updates", b"x" * 50000, {"Idempotency-Key": f"key-{i}"}))
    assert answer["verdict"] != "accepted"
    time.sleep(0.5)
    if (s := m.status(0))["disk_trouble"] or now() > began + 60:
        break
finish(s["disk_trouble"] and not s["accepting"], f"after {now() - began:.0f} s the state is `{s['state']}`, with trouble {s['disk_trouble']!r}")
