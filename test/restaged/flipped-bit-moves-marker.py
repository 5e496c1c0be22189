"""One bit flips in the latitude of a marker in a spool. It must not be published at another place."""
import base64
import collections
import re
import time

from spools import events, goes_on, spooled
from stage import finish

m, path, data = spooled()
sound = bytes(data)
for found in re.finditer(rb'uid="marker-020"[^>]*><point lat="5', sound):
    data[found.end() - 1] ^= 1
for found in re.finditer(rb'"subject":"marker-020","body":"([^"]*)"', sound):  # da554ec stores base64
    flips = ((at, found[1][:at] + bytes([found[1][at] ^ bit]) + found[1][at + 1:]) for at in range(len(found[1]) - 4) for bit in (1, 2, 4))
    data[found.start(1):found.end(1)] = next(body for at, body in flips if body[at:at + 1].isalnum()
                                             and re.search(rb'lat="(?!51\.25)\d\d\.\d\d" lon="-2\.6" ', base64.b64decode(body)))
assert data != sound, "the spool's format has changed"
path.write_bytes(data)
assert goes_on(m), "the bridge did not go on"
time.sleep(4)
places = collections.Counter(re.findall(r'lat="([^"]*)"', "".join(events(m, "marker-"))))
finish(set(places) <= {"51.25"}, f"the markers were sent at latitude 51.25, and published at {dict(places)}")
