"""The post has twelve holes that nobody can fill, and one that a returning tablet can. That one must be filled within 30 s."""
from common import level, read, ruin, site, stop
from stage import SEG, accepting, bulk, finish, now, segments, until

BAD = SEG + 5000
m = site(4, padded=True, tablets=("--quota", "40MB"))
m.start(*m.nodes)
accepting(m)
bulk(m, "a", 2 * SEG + 100)
level(m, 0, 1, 2, 3)
assert until(lambda: segments(m, 3) == [1, 2] and not m.status(3)["history_missing"], 30)
stop(m, 3)
bulk(m, "b", SEG)
assert until(lambda: segments(m, 1) == segments(m, 2) == [2, 3], 30), "the tablets did not shed"
for packet in *range(1000, 13000, 1000), BAD:
    ruin(m, 0, packet, 500, 8)
    read(m, 0, packet + 1, 1, patience=0.3)
assert until(lambda: [u.get("kind") for u in read(m, 0, BAD + 1, 1, patience=2)] == ["hole"], 30), "no hole"
m.start(3)
assert until(lambda: m.status(3)["links"], 10)
began = now()
got = until(lambda: any("seq" in u for u in read(m, 0, BAD + 1, 1, patience=2)), 150)
assert got or 1 in segments(m, 3), "the tablet has shed it"
finish(got and now() - began < 30, f"the reader was told `hole` for {now() - began:.0f} s after the holder had linked")
