"""A crew's confirmed ATAK calls for help by multicast and through its tablet, and ends the call through its tablet alone. No alert may be left."""
import socket
import subprocess
import time

from atak import Atak, bridge, event
from common import must, seat, site
from stage import finish, until

for command in "link add wifi type veth peer name air", "addr add 10.0.0.1/24 dev wifi", "link set air up", "link set wifi up":
    subprocess.run(["ip", *command.split()], check=True)
subprocess.run("ip route add 224.0.0.0/4 dev wifi".split(), check=True)
m = seat(site(5))
bridge(m, "cot-in", 0, "taking events", "--listen", "239.2.3.1:6969")
caller, other = Atak(m, 1), Atak(m, 2)
must(m, 0, "publish", "--subject", f"devices/{caller.uid}", "tablet-1")
sos = event(f"{caller.uid}-9-1-1", "b-a-o-tbl", 10, f'<link uid="{caller.uid}" type="a-f-G-U-C" relation="p-p"/>'
            '<contact callsign="BOAT1-Alert"/><emergency type="911 Alert">BOAT1</emergency>')
socket.socket(type=socket.SOCK_DGRAM).sendto(sos, ("239.2.3.1", 6969))
caller.socket.sendall(sos)
assert until(lambda: other.alerts and f'"subject":"{caller.uid}-9-1-1' in must(m, 2, "state", "--json").replace("cot/", ""), 20), "no call"
time.sleep(3)
raised = len(other.alerts)
caller.socket.sendall(event(f"{caller.uid}-9-1-1", "b-a-o-can", 10, '<emergency cancel="true">BOAT1</emergency>'))
assert until(lambda: any("cancellation has reached" in line.text for line in caller.chat), 20), "the cancellation did not arrive"
until(lambda: not other.alerts, 10)
late = Atak(m, 0)
time.sleep(4)
finish(not other.alerts and not late.alerts, f"one call gave {raised} alerts; after its end ATAK has {other.alerts}, and a new one {late.alerts}")
