"""A reader has read up to 15 on the side that lost a split. After the sides have met, it goes on at the same tablet with `from=16`.

It should get a notice, since 11 to 15 are now orders. `control` asks for `after=15`."""
from scenes import events, two_sides
from common import level, promote, stream
from stage import CONTROL, bulk, finish, until

m = two_sides()
bulk(m, "west", 5)
level(m, 0, 1)
assert len(stream(m, 1)) == 15
promote(m, 3)
bulk(m, "order", 5, 3)
m.split()
assert until(lambda: m.status(1)["delivered"] == 20, 60)
got = [event.get("kind") or event["text"].split()[0] for event in events(m, 1, ("after=15" if CONTROL else "from=16") + "&count=5")]
finish("branch" in got, f"the reader got {got}")
