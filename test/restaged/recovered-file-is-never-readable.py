"""A post that cannot read one part of a file sends it again with the next version, on a branch. Every node must give that version."""
import concurrent.futures
import hashlib
import random

from common import SLOT, get, level, must, promote, publish, put, ruin, site
from stage import accepting, finish, until

m = site(6, 3)
m.start(0, 3, 4, 5)
accepting(m)
old = random.Random(1).randbytes(1 << 20)
new = old[:-1] + b"!"
put(m, 0, "map", old)
level(m, 0, 3, 4, 5)
m.split([0, 1, 2])
ruin(m, 0, 300, length=2 * SLOT)
m.start(1, 2)
promote(m, 0)
promote(m, 3, rank=2)
publish(m, 3, "open", "roads/b")
put(m, 0, "map", new)
m.split()
assert until(lambda: all(hashlib.sha256(new).hexdigest() in must(m, n, "file", "list") for n in m.nodes), 90), "the new version did not come back"
assert m.status(3)["accepting"], "the post's side won"
with concurrent.futures.ThreadPoolExecutor(6) as pool:
    right = list(pool.map(lambda n: get(m, n, "map"), m.nodes)).count(new)
finish(right == 6, f"{right} of 6 nodes give the listed file within 45 s")
