"""On a site of the first release the post is lost, and a spare is promoted. Another spare is revoked there while a thief promotes it elsewhere.
When the sides meet, none of the thief's updates may be delivered."""
from common import await_split, level, must, names, promote, site, start_first_release_site
from stage import accepting, beside, bulk, finish, until


def stolen() -> int:
    return sum(name.startswith("thief-") for name in names(m, 2))


m = site(7, 1, 4, padded=True, maker=beside("fe4f3d9"))
start_first_release_site(m)
m.start(*m.nodes)
accepting(m)
bulk(m, "before", 20)
level(m, 0, *m.nodes)
m.kill(0)
m.split([4, 5, 6])
await_split(m, 4, 5, 6)
must(m, 1, "promote")
must(m, 1, "site", "revoke", "tablet-4")
promote(m, 4)
bulk(m, "thief", 10, 4)
m.kill(4)
accepting(m, 1)
m.split()
assert until(lambda: m.status(5)["revoked"], 30)
until(lambda: stolen() == 10, 25)
finish(not stolen(), f"tablet 2 delivers {stolen()} of the thief's 10 updates")
