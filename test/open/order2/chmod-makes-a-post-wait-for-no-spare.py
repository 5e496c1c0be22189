#!/usr/bin/env python3
"""Promise T19: a post whose log is whole accepts within 30 s, if every spare and two tablets answer.

The site has no spare. `chmod -R go-rwx` is run on the working post's folder. Later the post and two of its panel are switched off, and the post is started.
Expected: it goes on with the other four tablets. What happens: it waits "in case a spare has taken over". `control` leaves out the chmod.
"""
from common import *

m = site(7, [])
begin(m)
if not CONTROL:
    sp.run(["chmod", "-R", "go-rwx", m.dir(0)], check=True)
publish(m, 0, "reading"), time.sleep(3)
m.kill(0, *panel(m, 0)[:2]), m.start(0)
answer = insist(m, 0, "order", 50)
finish(answer["verdict"] == "accepted", f"the post answered {answer}; {says(m, 0)}")
