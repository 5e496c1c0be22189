"""100 updates are stranded on two small tablets. One returns, they are recovered, and the small tablets shed the new copies. Those on the two
large disks are then damaged. The second holder returns with the only copy that is left. It must keep that, or the updates must be readable."""
import glob

from common import SLOT, level, names, promote, read, ruin, seat, site, stop
from stage import SEG, bulk, finish, segments, until

LARGE, SMALL = (3, 6), (2, 4, 5)


def has_branch(n: int) -> bool:
    return bool(glob.glob(m.log(n) + "/stranded-*.seg"))


m = site(7, 3, padded=True)
for n in 1, *SMALL:
    m.flags[n] += ["--quota", "40MB"]
seat(m)
bulk(m, "before", 63)
level(m, 0, *m.nodes)
m.split([0, 1, 2])
bulk(m, "west", 100)
level(m, 0, 1, 2)
stop(m, 0, 1)
promote(m, 3)
m.split()
assert until(lambda: "west-99" in names(m, 3), 60)
bulk(m, "east", 3 * SEG + 100, 3)
assert until(lambda: not any(0 in segments(m, n) or has_branch(n) for n in SMALL), 40), "the tablets did not shed"
for n in LARGE:
    ruin(m, n, 64, length=192 * SLOT)
assert until(lambda: any("kind" in u for u in read(m, 3, 65, 100, 20)), 60), "the post reported no hole"
m.start(1)
level(m, 3, 1)
until(lambda: has_branch(1), 60)  # a slow disk sets it aside after the node has delivered the new stream
if not until(lambda: not has_branch(1), 45):
    finish(True, "the holder keeps its branch")
got = {u["text"] for first, count in ((65, 100), (165 + 3 * SEG, m.status(3)["delivered"] - 164 - 3 * SEG))
       for u in read(m, 3, first, count, 20) if u.get("text", "").startswith("west")}
finish(len(got) == 100, f"the holder has deleted its branch, and {len(got)} of its 100 accepted updates can be read")
