"""An order waits on a map. An ATAK on the post's network writes 11 lines to its team of 20, and sends each member a copy, with the same id.
Only the order may ring, and the map must list each line once."""
import json
import socket

from atak import bridge, event
from common import must, publish, seat, site, stream
from maps import Map, point
from stage import finish, until

m = seat(site(5))
bridge(m, "cot-in", 0, "taking events")
crew = Map(m, 1)
must(m, 0, "publish", "--urgent", "Evacuate sector 4")
assert until(crew.alerts, 20), "the order did not reach the map"
with socket.create_connection(("127.0.0.1", 8087)) as desk:
    for i in range(11):
        said = event(f"GeoChat.DESK.Cyan.line-{i}", "b-t-f", 86400,
                     f'<__chat id="Cyan" chatroom="Cyan" messageId="line-{i}" senderCallsign="Desk">'
                     '<chatgrp id="Cyan" uid0="DESK" uid1="A" uid2="B"/></__chat><link uid="DESK" type="a-f-G" relation="p-p"/>'
                     f'<remarks>line {i}.</remarks><marti><dest callsign="TO"/></marti>')
        desk.sendall(b"".join(said.replace(b'"TO"', b'"BOAT%d"' % member) for member in range(20)))
    assert until(lambda: sum("GeoChat" in u.get("text", "") for u in stream(m, 0)) == 220, 60), "not every copy was published"
last = publish(m, 0, point("end"))
assert until(lambda: (c := crew.look()).get("seq", 0) >= last and not c.get("gaps"), 30), "the map is behind"
ringing = [a["text"] for a in crew.alerts()]
if ringing != ["Evacuate sector 4"]:
    finish(False, f"the panel has {len(ringing)} entries: {ringing[:3]}")
listed = [notice["text"] for notice in json.load(crew.ask("/messages")) if notice.get("chat")]
counts = [sum(f"line {i}." in text for text in listed) for i in range(11)]
finish(counts == [1] * 11 and len(listed) == 11, f"only the order rings, and the lines are listed {counts} times")
