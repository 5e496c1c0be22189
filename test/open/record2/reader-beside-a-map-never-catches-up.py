#!/usr/bin/env python3
"""Catching up: "a backlog that shrinks". design/governor.md: "Any backlog must shrink", and a gap that a reader waits for is one.

A tablet with --quota 40MB lacks 26,000 updates, and joins by a link of 400. 300 are offered a second. One program there reads
from the latest, as the map does, and `subscribe` reads in order. It takes about five minutes.
Expected: once the reader has crossed that gap, it is less far behind than when it began.
Happens: the tablet has meanwhile shed what it fetched live, so the reader meets a longer gap, and so on for as long as the load lasts.
`control` leaves out the live reader.
"""
import os, sys
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../kit"))
from stage import *

m = mesh(4, [(0, 1), (0, 2), (1, 2), (2, 3)], flags={3: ["--quota", "40MB"]})
m.links[2, 3] = 400
m.shape(), m.start(0, 1, 2), accepting(m), bulk(m, "old", 26000)
feed(m, "new", 300), m.start(3)
if not CONTROL:
    live = Reader(m, 3, "--from", "latest")
    assert until(lambda: live.got, 30), live.said()
ordered = Reader(m, 3)
gap: int = m.status(0)["delivered"]
assert until(lambda: len(ordered.got) > gap, 420), len(ordered.got)
time.sleep(15)
behind: int = m.status(0)["delivered"] - len(ordered.got)
finish(behind < gap, f"the reader began {gap} behind, and after {now() - m.began:.0f} s is {behind} behind; it waits for {m.status(3)['waiting_for']}")
