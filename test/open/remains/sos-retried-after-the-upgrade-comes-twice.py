"""A tablet of the seventh release sends an SOS over HTTP with no `urgent`. It loses its log and is upgraded, and the request is repeated.

The call should be published once. `control` says `urgent=true` both times."""
import json
import shutil
import time

from scenes import begin
from common import level, names, site, status, stop
from stage import BIN, CONTROL, beside, finish, until

PATH = f"/v1/outbox?urgent={str(CONTROL).lower()}"
m = begin(site(4, maker=beside("ab9c3f1")))
stop(m, 3)
m.binary = beside("ab9c3f1")
m.start(3)
m.binary = BIN
assert until(lambda: status(m, 3)["links"], 30)
time.sleep(3)
headers = {"Idempotency-Key": json.load(m.ask(3, "/v1/outbox/keys", b""))["key"]}
assert m.ask(3, PATH + "&new=true", b"SOS: taking water", headers).status == 200
assert until(lambda: "SOS:" in names(m, 0), 30)
time.sleep(2)
m.kill(3)
shutil.rmtree(m.log(3))
m.start(3)
level(m, 0, 3)
assert m.ask(3, PATH, b"SOS: taking water", headers).status == 200
finish(not until(lambda: names(m, 0).count("SOS:") > 1, 15), f"the stream has the call {names(m, 0).count('SOS:')} times")
