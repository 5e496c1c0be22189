"""A crew has dismissed 210 orders, and its map then leaves a stranded branch. None may come back."""
import json

from common import must, promote, publish, seat, site
from maps import Map, point
from stage import finish, until

m = seat(site(6, 3, padded=True))
crew = Map(m, 1)
for first in range(0, 210, 10):
    must(m, 0, "publish", "--urgent", input="".join(f"Order {i}\n" for i in range(first, first + 10)))
    assert until(lambda: len(crew.alerts()) == 10, 20)
    crew.ask("/dismiss", json.dumps({a["key"]: a["text"] for a in crew.alerts()}))
m.split([0, 1, 2])
publish(m, 0, point("stranded"))
assert until(lambda: "id stranded" in crew.drawn() and not crew.alerts(), 20)
promote(m, 3)
publish(m, 3, point("new"))
m.split()
assert until(lambda: crew.live() and "id new" in crew.drawn() and not crew.look().get("gaps") and not crew.look().get("left_out"), 60)
finish(not (back := crew.alerts()), f"{len(back)} dismissed orders are back in the panel")
