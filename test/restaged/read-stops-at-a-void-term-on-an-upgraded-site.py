"""On a site of the first release, a spare is promoted out of reach before `site upgrade`. `read` must print all of a later export."""
from common import must, names, promote, seat, site, start_first_release_site
from stage import accepting, beside, bulk, finish, until

m = site(6, 3, padded=True, maker=beside("fe4f3d9"))
start_first_release_site(m)
seat(m)
m.split([3, 4, 5])
promote(m, 3, rank=2)
bulk(m, "apart", 10, 3)
must(m, 0, "site", "upgrade")
assert until(lambda: m.status(0)["term"] > 1, 60)
accepting(m)
m.split()
assert until(lambda: m.status(0)["delivered"] >= 11, 60)
accepting(m)
bulk(m, "after", 100)
assert until(lambda: not m.status(0)["stranded_branches"] and not m.status(0)["warnings"], 30), m.status(0)["warnings"]
wanted = names(m, 0)
assert m.cli("export", m.dir(0), "stick").returncode == 0
got = [line.split("\t")[3].split(" ")[0] for line in m.cli("read", "stick").stdout.splitlines()]
finish(got == wanted, f"`read` prints {len(got)} of the {len(wanted)} updates")
