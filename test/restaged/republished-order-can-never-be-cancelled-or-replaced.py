"""A promoted spare publishes two orders and a road, and is revoked. After `republish`, the post must be able to cancel or replace each."""
import json

from common import must, promote, publish, seat, site
from maps import Map, point
from stage import accepting, finish, until


def shown() -> tuple[list[str], str]:
    panel = [(a.get("astray") or "") + ("CANCELLED: " + a["cancels"] if a.get("cancels") else a.get("text", "")) for a in crew.alerts()]
    return panel, crew.drawn()["id b267"]["feature"]["properties"]["name"]


m = seat(site(7, 3))
post, crew, spare = (Map(m, n) for n in (0, 1, 3))
m.split([0, 1, 2])
promote(m, 3)
spare.do("/dispatch/order", text="Cross at the east bridge")
must(m, 3, "publish", "--urgent", "--subject", "orders/sector-4", "Sector 4: hold your position")
publish(m, 3, point("b267", "open"), "roads/b267")
m.kill(3)
spare.proc.terminate()
must(m, 0, "site", "revoke", "tablet-3")
m.split()
assert until(lambda: m.status(0)["withheld"], 40)
must(m, 0, "republish", "tablet-3")
assert until(lambda: len(crew.alerts()) == 2 and crew.drawn() and len(json.load(post.ask("/orders"))) == 2, 60), crew.alerts()
accepting(m, seconds=90)
post.do("/dispatch/cancel", target=next(o["key"] for o in json.load(post.ask("/orders")) if "bridge" in o["text"]))
must(m, 0, "publish", "--urgent", "--subject", "orders/sector-4", "Sector 4: EVACUATE NOW")
last = publish(m, 0, point("b267", "closed"), "roads/b267")
assert until(lambda: crew.live() and crew.look()["seq"] >= last, 20)
good = until(lambda: shown() == (["Sector 4: EVACUATE NOW", "CANCELLED: Cross at the east bridge"], "closed"), 10)
finish(good, f"the panel and the road are {shown()}")
