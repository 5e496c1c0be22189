"""An SOS is sent and removed on the side of a split that loses. It must stay removed."""
import time

from common import promote, publish, seat, site
from maps import Map
from stage import finish, until


def calls(one: Map) -> list[str]:
    return [key for key, e in one.drawn().items() if e.get("report", {}).get("kind") == "sos"]


def settled(one: Map) -> bool:
    return one.live() and any("markers/" in key for key in one.drawn()) and (c := one.look())["cursor"] == far.look()["cursor"] and not c.get("gaps")


m = seat(site(7, 3))
post, boat, far = maps = [Map(m, n) for n in (0, 1, 4)]
m.split([0, 1, 2])
promote(m, 3)
publish(m, 3, "from the spare")
boat.ask("/position?lat=51.8&lon=5.05&accuracy_m=5", "")
boat.do("/send", kind="sos", text="taking water")
assert until(lambda: calls(post) and {p["status"] for one in boat.look().get("sent", []) for p in one["parts"]} == {"accepted"}, 60)
post.do("/dispatch/remove", target=calls(post)[0])
assert until(lambda: boat.look().get("sos_removed") and not calls(post), 10)
post.do("/dispatch/marker", name="last", kind="place", lat=51.8, lon=5)
m.split()
assert until(lambda: all(map(settled, maps)), 90)
time.sleep(15)
shown = [len(calls(one)) for one in maps]
finish(not any(shown), f"calls for help on the maps of the post, the boat and the far side: {shown}")
