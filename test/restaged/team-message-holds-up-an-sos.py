"""A crew writes one line to its team of 200, which ATAK sends once for each member, and then calls for help.
The call must reach the post within 15 s, and a member's map must list the line once. It may ring on no map."""
import time

import common  # noqa: F401 (it puts the kit on the path)
from crews import Atak, Map, serve
from gear import site
from stage import finish, now, until

m = site()
serve(m, 1)
serve(m, 2)
desk, member, caller, other = Map(m, 0), Map(m, 2), Atak(1), Atak(2)
assert until(lambda: "crews/tablet-2" in caller.items, 20), "the crews do not see each other"
caller.say("Water is rising fast", "Cyan", {f"crews/tablet-{n}": f"tablet-{n}: BOAT{n}" for n in range(2, 201)})
assert until(lambda: any("rising" in line["text"] for line in other.lines), 20), "the message did not arrive"
time.sleep(5)
caller.sos()
began = now()
if not until(lambda: desk.reports("sos") and other.alerts, 15):
    finish(False, "the SOS had not come after 15 s on an idle mesh")
took = now() - began
listed = sum("rising" in note.get("text", "") for note in member.reports("note").values())
ringing = sum("rising" in text for text in desk.panel() + member.panel())
finish((listed, ringing) == (1, 0), f"the SOS came after {took:.1f} s, and the line is listed {listed} times and rings {ringing}")
