"""A crew's branch lies on top of a revoked thief's. The crew's updates must be recovered, and the thief's withheld."""
from common import level, must, names, promote, seat, site
from stage import bulk, finish, until

m = seat(site(8, 1, 3, 5, padded=True), (1, 2, 3, 7))
m.split([3, 4, 5, 6])
must(m, 0, "site", "revoke", "tablet-3")
promote(m, 3)
bulk(m, "thief", 10, 3)
level(m, 3, 4, 5, 6)
m.kill(3)
promote(m, 5)
bulk(m, "crew", 10, 5)
assert until(lambda: m.status(1)["revoked"], 10)
m.kill(0)
promote(m, 1)
while m.status(1)["term"] <= m.status(5)["term"]:  # to promote a working post again does not raise its term
    m.split([3, 4, 5, 6], [1])
    m.kill(1)
    m.start(1)
    m.promote(1)
    m.split([3, 4, 5, 6])
    assert until(lambda: m.status(1)["accepting"], 60)
m.split()
assert until(lambda: sum(name.startswith("crew-") for name in names(m, 2)) == 10, 60), "the crew's updates were not recovered"
got = sum(name.startswith("thief-") for name in names(m, 2))
finish(not got, f"{got} of the thief's 10 updates were published again with no `republish`")
