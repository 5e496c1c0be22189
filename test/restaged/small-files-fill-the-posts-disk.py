"""The post has a disk of 30 MB. A photo of 7 MB must be refused, and an order must then be accepted."""
import os
import pathlib

from cards import start_copied_site
from common import publish
from stage import HOME, finish, mesh, own_disk

m = mesh(3, [(0, 1), (0, 2), (1, 2)], 400)
m.padded = False
own_disk(m, 0, 30)
start_copied_site(m)
publish(m, 0, "open", "roads/a")
pathlib.Path(HOME, "photo").write_bytes(os.urandom(7 * 10**6))
put = m.cli("file", "put", "photo", "--patience", "5s", "--node", m.api(0))
order = m.cli("publish", "--urgent", "--patience", "10s", "Evacuate sector 4", "--node", m.api(0))
finish(put.returncode != 0 and order.returncode == 0, f"the photo got {put.stderr.strip() or 'in'}, and the order {order.stderr.strip() or 'in'}")
