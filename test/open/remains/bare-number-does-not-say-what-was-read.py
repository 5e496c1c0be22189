"""A reader has read up to 15 on the side that lost a split. It asks for `after=15` on the promoted side, at a tablet whose own reader is past that.

It should get a notice, since 11 to 15 are orders there. `control` has no other reader."""
from scenes import events, two_sides
from common import level, promote, stream
from stage import CONTROL, bulk, finish

m = two_sides()
bulk(m, "west", 5)
promote(m, 3)
bulk(m, "order", 5, 3)
bulk(m, "east", 3, 3)
level(m, 3, 4)
if not CONTROL:
    assert len(stream(m, 4)) == 18
got = [event.get("kind") or event["seq"] for event in events(m, 4, "after=15&count=3")]
finish("branch" in got, f"the reader got {got}")
