"""One bit flips in the lane number of a spool's record. The bridge must go on."""
import re

from spools import events, goes_on, spooled
from stage import finish

m, path, data = spooled()
places = [found.start(found.lastindex or 0) for found in
          re.finditer(rb'"lane":(0)[^{}]*\},"subject":"marker-020"|"subject":"marker-020"[^{]*\{"lane":(0)', bytes(data))]
assert places, "the spool's format has changed"
for at in places:
    data[at] ^= 4
path.write_bytes(data)
finish(good := goes_on(m), f"the bridge goes on: {good}; {len(events(m, 'marker-'))} of 50 markers came")
