#!/usr/bin/env python3
"""M5, M8, G36; CHANGELOG.md: "A cancellation or a removal ends only what it names".

A tracker's alarm and an order with a subject are on every map. The site splits. On the post's side the tracker cancels and raises a new alarm, and a
new order is given under that subject. The spare's dispatcher, who sees only the old ones, removes the alarm and cancels the order. The post's side wins.
Expected: the new alarm and order stand, as a crew's new SOS now does. Happens: both leave every screen.
`control` leaves out the removal and the cancellation."""
from screens import *

m = site(7, spares=[3], flags=dict.fromkeys(range(7), ["--max-links", "8"]))
cot_in(m), serve(m, 1)
boat, spare, atak = Map(m, 1), Map(m, 3), Atak(1)
to_cot_in(alarm("swimmer")), publish(m, "old: go to the mill", "urgent=true&subject=orders/boats")
assert until(lambda: len(spare.alerts()) == 2, 20)
time.sleep(3), m.split([0, 1, 2]), m.promote(3), accepting(m, 3)
assert m.cli("publish", "--node", m.api(0), "--patience", "90s", "the post goes on").returncode == 0
to_cot_in(all_clear("swimmer")), time.sleep(2), to_cot_in(alarm("swimmer")), publish(m, "new: leave the water now", "urgent=true&subject=orders/boats")
assert until(lambda: len(atak.raised) == 2, 20)
time.sleep(3)
if not CONTROL:
    spare.remove("id swimmer-9-1-1")
    spare.do("/dispatch/cancel", target=next(a["key"] for a in spare.orders() if a["text"].startswith("old")))
spare.do("/dispatch/marker", name="last", kind="place", lat=51.8, lon=5)
m.promote(0, times=2), accepting(m), publish(m, "after the promotion"), m.split()
assert until(lambda: any("markers/" in key for key in boat.drawn()), 90)
time.sleep(8)
drawn, panel = "id swimmer-9-1-1" in boat.drawn(), boat.panel()
finish(drawn and atak.alerts and "new: leave the water now" in panel, f"the new alarm is drawn: {drawn}; ATAK's alerts: {list(atak.alerts)}; the panel: {panel}")
