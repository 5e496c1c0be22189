#!/usr/bin/env python3
"""Promises T45, T46: a node that is put back from a copy is no heir, so with no `promote` no number is used twice.

The spare is backed up. Three of the panel go out of reach, and the post goes on with others. The spare is restored with `rsync -rc --delete`, and joins those three.
Expected: it waits. What happens: it takes over in a sure term beside the working post. `control` restores with `rsync -ac --delete`.
"""
from common import *

m = site(8, [7])
begin(m)
sp.run(["rsync", "-a", m.dir(7) + "/", f"{HOME}/backup/"], check=True)
m.split([1, 2, 3])
assert until(lambda: not {1, 2, 3} & set(panel(m, 0)), 40)
used = publish(m, 0, *(f"reading-{i}" for i in range(10)))
m.kill(7)
sp.run(["rsync", "-ac" if CONTROL else "-rc", "--delete", f"{HOME}/backup/", m.dir(7) + "/"], check=True)
m.split([1, 2, 3, 7]), m.start(7)
answer = insist(m, 7, "order", 25)
finish(answer.get("seq", used + 1) > used, f"numbers up to {used} were in use, and the spare answered {answer}; {says(m, 7)}; {says(m, 0)}")
