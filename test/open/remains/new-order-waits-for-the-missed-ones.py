"""A tablet misses 3,000 orders among 30,000 updates, and returns on a link of 100 packets a second. The post gives a new order.

It should come within 20 s. `control` misses 100."""
from scenes import begin, post
from stage import CONTROL, Reader, feed, finish, lines, mesh, now, until

MISSED = 100 if CONTROL else 3000
m = begin(mesh(4, [(0, 1), (0, 2), (1, 2), (2, 3)], flags={0: ["--min-rate", "200"]}))
m.kill(3)
for n in range(MISSED):
    assert m.ask(0, "/v1/updates/batch", lines(f"gauge{n}", 0, 9).encode()).status == 200
    post(m, 0, f"order-{n}", urgent="true")
m.links[2, 3] = 100
m.shape()
feed(m, "live", 300)
m.start(3)
assert until(lambda: m.status(3)["links"], 20)
reader = Reader(m, 3, "--urgent", "--from", 11)
post(m, 0, "evacuate", urgent="true")
began = now()
until(lambda: any(word == "evacuate" for _, word, _ in reader.got), 90)
finish(now() - began < 20, f"after {now() - began:.0f} s the reader has {len(reader.got)} of {MISSED + 1} orders")
