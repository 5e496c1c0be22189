#!/usr/bin/env python3
"""Promises T35, T4: a command that names the post and its spares finds whichever is the post, and carries on.

The spare's radio is cut off with two of the panel, and it stands in by itself. The post goes on with the other tablets. One of the spare's two tablets is then
switched off, so the spare can accept nothing. Expected: `publish --node POST,SPARE --urgent` goes to the post, which accepts. What happens: it offers the order
only to the spare, and gives up. Naming the post alone works at once. `control` switches off the spare instead of its tablet.
Ported: the spare is promoted on its side. As causes.md allows, the command may stay with it if it gives that node's reason.
"""
from common import *

m = site(8, [1])
m.flags[1].append("--no-takeover")
m.start(0, 1, 2, 3, 4), accepting(m), publish(m, 0, "first")
assert until(lambda: all(panel(m, n) == [1, 2, 3, 4] for n in range(5)), 20)
m.start(*m.nodes)
assert until(lambda: all(m.status(n)["delivered"] for n in m.nodes), 20)
m.split([1, 2, 3]), narrate(m, 0, 1), m.promote(1)
assert until(lambda: m.status(1)["accepting"] and m.status(0)["accepting"], 60)
m.kill(1 if CONTROL else 3)
assert until(lambda: not m.status(1)["accepting"], 20)
began, done = now(), m.cli("publish", "--node", f"{m.api(0)},{m.api(1)}", "--urgent", "evacuate")
took, direct = now() - began, m.cli("publish", "--node", m.api(0), "direct")
assert direct.returncode == 0, direct.stderr
finish(done.returncode == 0 or "fewer than two other nodes" in done.stderr, f"the command exited with {done.returncode} after {took:.0f} s, while the post was accepting: {done.stderr[-330:]!r}")
