#!/usr/bin/env python3
"""M42, G42, G36: the dispatcher removes any crew's marker for everybody.

A crew broadcasts a marker from ATAK, and then also sends it to one crew. The dispatcher removes it, and it leaves the map.
Expected: it leaves every ATAK. Happens: only the addressee's; all others keep it, new ones get it, and the map has nothing left to remove.
`control` leaves out the second sending."""
from screens import *

m = site()
for n in m.nodes:
    serve(m, n)
desk, sender, addressee, other = Map(m, 0), Atak(1), Atak(2), Atak(3)
def has(one: Atak) -> bool: return any("landing" in uid for uid in list(one.items))
for to in [""] + ['<marti><dest callsign="BOAT2"/></marti>'] * (not CONTROL):
    sender.send(event("landing", "a-u-G", 300, detail='<archive/><contact callsign="safe landing"/>' + to)), time.sleep(3)
assert has(addressee) and has(other)
while markers := desk.reports("marker"):
    desk.remove(next(iter(markers))), time.sleep(3)
late = Atak(0)
time.sleep(4)
left = [name for name, one in (("addressee", addressee), ("other crew", other), ("new client", late)) if has(one)]
finish(not left, f"the map has no marker left, and it is still in the ATAK of {left}")
