#!/usr/bin/env python3
"""Promises T45, T46: with no `promote`, no emptied disk gives one number to two updates.

On 89f110f the post and two tablets are switched off, and the spare stands in. The site is upgraded, and the spare's disk is emptied. The post starts beside it and those two tablets.
Expected: it waits, since that disk cannot say that it has not led. What happens: it uses numbers again. `control` runs the new release from the start.
"""
from common import *

m = site(8, [7], BIN if CONTROL else beside("89f110f"))
begin(m)
m.kill(0, 5, 6)
used = publish(m, 7, *(f"reading-{i}" for i in range(10)))
m.kill(*m.nodes), shutil.rmtree(m.log(7))
m.binary = BIN
m.start(0, 5, 6, 7)
answer = insist(m, 0, "order", 45)
finish(answer.get("seq", used + 1) > used, f"numbers up to {used} were in use, and the post answered {answer}; {says(m, 0)}")
