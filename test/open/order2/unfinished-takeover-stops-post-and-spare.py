#!/usr/bin/env python3
"""Promise T19: "Its log is whole, and every spare that could have taken over answers: within 30 s, if two tablets with working disks answer".

The post and one of its panel lose power. As the spare bids, it and another of the panel lose power too. The post and the spare are started again, beside four tablets.
Expected: one of them accepts. What happens: both wait for good, though neither can have a rival. `control` switches the spare off before it bids.
"""
from common import *

m = site(8, [7])
begin(m)
m.kill(0, 1)
limit = now() + 15
while not CONTROL and m.status(7)["state"] != "recovering":
    assert now() < limit, "the spare's bid was missed"
    time.sleep(0.005)
time.sleep(0.08), m.kill(7, 2), m.start(0, 7)
good = until(lambda: m.status(0)["accepting"] or m.status(7)["accepting"], 75)
finish(good, f"{says(m, 0)}; {says(m, 7)}")
