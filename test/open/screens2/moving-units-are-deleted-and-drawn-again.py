#!/usr/bin/env python3
"""M19 ("the same id moves it"), M25, G29, G32: a thing goes only when it is removed, replaced or has expired.

The post moves 20 units, each with an id and a subject, about twice a second. There is no fault, and nothing is removed.
Expected: all stay on show. Happens: ATAK is sent a forced deletion before most moves, and the map's page is given answers that lack units.
`control` leaves out the subjects."""
from screens import *

m = site()
serve(m, 1)
atak, boat = Atak(1), Map(m, 1)
def units() -> int: return sum("unit" in key for key in boat.drawn())
def move(unit: int) -> None:
    for step in range(30):
        publish(m, point(f"unit{unit}", 51 + step / 1e4), "" if CONTROL else f"subject=units/{unit}"), time.sleep(0.5 + unit / 100)
movers = [threading.Thread(target=move, args=(unit,), daemon=True) for unit in range(20)]
for mover in movers:
    mover.start()
assert until(lambda: units() == 20, 10)
looks = []
while any(mover.is_alive() for mover in movers):
    looks.append(units()), time.sleep(0.05)
short = sum(n < 20 for n in looks)
finish(not atak.deleted and not short, f"ATAK got {len(atak.deleted)} forced deletions in 580 moves; {short} of {len(looks)} answers of the map lacked units (fewest: {min(looks)} of 20)")
