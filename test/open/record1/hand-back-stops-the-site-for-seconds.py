#!/usr/bin/env python3
"""Promise T5: a post that is back and has caught up "takes the role back, with a pause of under 2 s".

The post and the spare stand side by side in a ring of eight, and each has a link of 40 to the rest. A feed offers more. The post reboots,
the spare stands in, and the post takes the role back. All the while a program offers urgent updates, one at a time, to whichever node accepts.

Expected: from the post's return on, none waits 2 s.
What happens: the hand-back stops them for longer.
`control` has the feed offer 10 updates a second.
"""
from common import *
import itertools

SPARE = 7
LINKS = {(0, 1): 40, (1, 2): 200, (2, 3): 40, (3, 4): 400, (4, 5): 200, (5, 6): 200, (6, 7): 40, (0, 7): 400}
m = mesh(8, list(LINKS), spares=[SPARE])
m.links = LINKS
m.shape(), m.start(*m.nodes), accepting(m)
accepted: dict[int, list[float]] = {0: [], SPARE: []}


def probe(n: int) -> None:
    for i in itertools.count():
        if m.status(n)["accepting"] and ask(m, n, "POST", "/v1/updates?urgent=true", b"probe", f"{n}-{i}")[0] == 200:
            accepted[n].append(now())
            time.sleep(0.2)
        time.sleep(0.05)


def offer(rate: int) -> None:
    p = spawn(BIN, "publish", "--node", f"{m.api(0)},{m.api(SPARE)}", "--patience", "0", stdin=sp.PIPE, stdout=sp.DEVNULL, stderr=sp.DEVNULL)
    for i in itertools.count():
        p.stdin.write(lines("feed", i, i + 1).encode()), p.stdin.flush(), time.sleep(1 / rate)


threading.Thread(target=offer, args=(10 if CONTROL else 300,), daemon=True).start()
time.sleep(15), m.kill(0), accepting(m, SPARE), time.sleep(8), m.start(0)
for n in accepted:
    threading.Thread(target=probe, args=(n,), daemon=True).start()
assert until(lambda: accepted[0], 200), "no hand-back"
pause = accepted[0][0] - accepted[SPARE][-1]
finish(pause < 2.3, f"nothing was accepted for {pause:.1f} s at the hand-back, {now() - m.began:.0f} s into the run")
