"""Two tablets have delivered an order, and their post goes off. A boat comes by from the side where the spare was promoted.

All three should have the order. `control` has the boat leave before the promotion."""
from scenes import begin, post
from common import level, names, promote, site
from stage import CONTROL, finish, until

m = begin(site(7, 3))
m.split([0, 1, 2], *[[6]] * CONTROL)
post(m, 0, "evacuate", subject="orders/1", urgent="true")
level(m, 0, 1, 2)
promote(m, 3)
post(m, 3, "east")
level(m, 3, 4 if CONTROL else 6)
m.kill(0)
m.split([0, 1, 2, 6])
until(lambda: "evacuate" in names(m, 6), 75)
lacking = [n for n in (1, 2, 6) if "evacuate" not in names(m, n)]
finish(not lacking, f"the streams of tablets {lacking} lack the order")
