"""Two spares are promoted apart. The first says "open" and the second "closed". In the manual's order of places, "closed" must be the later."""
from common import level, names, promote, publish, seat, site, stop, stream
from stage import bulk, finish, number, until

m = seat(site(7, 1, 4))
stop(m, 0)
m.split([1, 2, 3])
promote(m, 1)
bulk(m, "east", 5, 1)
publish(m, 1, "open")
level(m, 1, 2, 3)
promote(m, 4)
publish(m, 4, "closed")
m.split()
assert until(lambda: {"open", "closed"} <= set(names(m, 5)), 60)
origins = {u["text"]: u.get("origin", u["cursor"]) for u in stream(m, 5) if u.get("text") in ("open", "closed")}
places = {text: (int(at.split(".")[1]), int(at.split(".")[2], 16), number(at)) for text, at in origins.items()}
finish(places["closed"] > places["open"], f"places as (TERM, NONCE, SEQ): {places}")
