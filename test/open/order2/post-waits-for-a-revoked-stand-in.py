#!/usr/bin/env python3
"""Promises T18, T12: a post whose log is whole accepts once its panel answers, and revoking those that are lost for good ends a wait.

The post is off for 25 s, and the spare stands in. The spare is then lost for good. The post starts with every tablet in reach, and the spare is revoked.
Expected: the post goes on. What happens: it waits for good. `control` has the post back 4 s before the spare is lost.
"""
from common import *

m = site(6, [5])
begin(m)
m.kill(0), publish(m, 5, "reading"), time.sleep(22)
if CONTROL:
    m.start(0), until(lambda: m.status(0)["delivered"] == 2, 20), time.sleep(4)
m.kill(5), m.start(0)
assert until(lambda: m.status(0)["delivered"] == 2, 20)
time.sleep(8), print(says(m, 0))
done = m.cli("site", "revoke", "tablet-5", "--node", m.api(0))
print(done.returncode, done.stdout, done.stderr)
answer = insist(m, 0, "order", 45)
finish(answer["verdict"] == "accepted", f"the post answered {answer}; {says(m, 0)}")
