"""Shared: the post's and the spare's cot-in join one group on two networks. The post's has the lease. Nothing fails."""
from gear import *
def option(name, default): return float(next((a.split("=")[1] for a in sys.argv if a.startswith(name + "=")), default))
def stage(rate=0, second=(), size=4):
    for n in 0, 3:
        for c in f"link add d{n} type veth peer name e{n}", f"addr add 10.9.{n}.1/24 dev d{n}", f"link set d{n} up", f"link set e{n} up": sp.run(["ip", *c.split()], check=True)
    m = site(size, spares=[3], rate=rate, padded=True)
    m.bridge = lambda n: cot_in(m, "--listen", "239.2.3.1:6969", "--listen", f"127.0.0.1:{8090 + n}", "--interface", f"d{n}", "--spare", m.api(3 - n), *second * (n == 3), node=n, state=f"st{n}")
    B = {0: m.bridge(0)}; time.sleep(6); B[3] = m.bridge(3); time.sleep(4); udp = {}
    for n in B: udp[n] = socket.socket(socket.AF_INET, socket.SOCK_DGRAM); udp[n].setsockopt(0, socket.IP_MULTICAST_IF, socket.inet_aton(f"10.9.{n}.1"))
    def cast(e, *to):
        for n in to: udp[n].sendto(e, ("239.2.3.1", 6969))
    return m, B, cast
