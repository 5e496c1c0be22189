"""A stolen post is revoked. The thief starts it beside three of its panel, which are cut off, and publishes an order. That must be withheld."""
from common import must, names, promote, seat, site
from stage import accepting, finish, until

m = seat(site(7, 1, padded=True), (1, 4, 5, 6))
m.kill(0)
m.split([0, 4, 5, 6])
promote(m, 1)
must(m, 1, "site", "revoke", "post")
m.start(0)
accepting(m, 0, 60)
must(m, 0, "publish", "--urgent", "thief Evacuate sector 4 now")
m.kill(0)
m.split()
assert until(lambda: m.status(4)["revoked"], 30)
finish(not (got := until(lambda: "thief" in names(m, 2), 20)), f"tablet 2 delivers the order that was made after the revocation: {got}")
