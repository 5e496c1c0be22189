"""One bit flips in what frames a spool's records: a length, or on da554ec the list of free pages. The bridge must go on."""
import struct

from spools import events, goes_on, spooled
from stage import finish

m, path, data = spooled()
if path.suffix == ".spool":
    at = data.rindex(b'm{"id"', 0, data.index(b"marker-020")) - 15
else:
    (page,) = struct.unpack_from("<I", data, 24)
    _, _, free_list = max(struct.unpack_from("<QQQ", data, meta * page + 48)[::-1] for meta in (0, 1))  # of bbolt's newer meta page
    at = free_list * page + 17
data[at] ^= 128
path.write_bytes(data)
finish(good := goes_on(m), f"the bridge goes on: {good}; {len(events(m, 'marker-'))} of 50 markers came")
