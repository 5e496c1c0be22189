"""A boat sends one keyed SOS on each side of a split, and loses its disk in between. The post must list no order."""
import json
import shutil

from common import level, promote, seat, site
from stage import finish, until


def call_for_help() -> None:
    assert until(lambda: m.status(6)["name"], 10)
    assert m.ask(6, "/v1/outbox?urgent=true", b"SOS: taking water", {"Idempotency-Key": "sos"}).status == 200
    assert until(lambda: json.load(m.ask(6, "/v1/outbox")).get("waiting") == [], 60), "the SOS was not published"


m = seat(site(7, 3, padded=True))
m.split([3, 4, 5])
promote(m, 3)
call_for_help()
m.kill(6)
shutil.rmtree(m.log(6))
m.split([3, 4, 5, 6])
m.start(6)
call_for_help()
m.split()
level(m, 3, *m.nodes)
assert until(lambda: not any(m.status(n)["stranded_branches"] for n in m.nodes), 60)
listed = until(lambda: json.load(m.ask(3, "/v1/orders")), 10)
finish(not listed, f"the post has published no order, and lists {len(listed or ())}")
