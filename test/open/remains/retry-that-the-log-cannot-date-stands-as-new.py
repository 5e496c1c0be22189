"""A boat that is cut off queues "open" under its program's own key, and its card is replaced. The program reports "closed" under another,
and retries "open".

The state should keep "closed", or mark "open". `control` lets the node draw the key."""
import json
import shutil
import time

from scenes import begin, held
from common import level, names, site
from stage import CONTROL, finish, until

m = begin(site(4))
m.split([3])
time.sleep(1)
headers = {"Idempotency-Key": json.load(m.ask(3, "/v1/outbox/keys", b""))["key"] if CONTROL else "boat-report-17"}
assert m.ask(3, "/v1/outbox?subject=road&new=true", b"open", headers).status == 200
m.kill(3)
shutil.rmtree(m.log(3))
m.split()
m.start(3)
level(m, 0, 3)
assert m.ask(3, "/v1/outbox?subject=road", b"closed", {"Idempotency-Key": "boat-report-18"}).status == 200
assert until(lambda: "closed" in names(m, 0), 30)
assert m.ask(3, "/v1/outbox?subject=road", b"open", headers).status == 200
assert until(lambda: "open" in names(m, 0), 30)
time.sleep(2)
text, marks = held(m, 0, "crews/tablet-3/road")
finish(text == "closed" or marks, f"the state has {text!r}, with the marks {marks}")
