#!/usr/bin/env python3
"""files.md: `file put` ends once the file is on three disks, or gives up after --patience. Its request uses `progress=true`, which is for use "behind a proxy".

The post is behind nginx, with only `proxy_pass` and `client_max_body_size`. The line to that carries 2 Mbit/s. `file put --patience 20s` sends 4 MB, which takes 16 s.
Expected: the file is put.
What happens: nginx gathers the request first, so the command hangs up after 10 s of silence and starts again from the first byte, for ever.
`control` has the same line go straight to the post."""
from common import *

m = site()
folders = "".join(f"{kind}_temp_path {HOME}/t; " for kind in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi"))
open(f"{HOME}/nginx.conf", "w").write(f"daemon off; master_process off; user root; pid {HOME}/pid; events {{}} http {{ access_log off; {folders} client_max_body_size 0;"
                                      f"server {{ listen 127.0.0.1:8080; location / {{ proxy_pass http://{m.api(0)}; }} }} }}")
spawn("nginx", "-e", f"{HOME}/nginx.log", "-c", f"{HOME}/nginx.conf")
assert until(lambda: socket.socket().connect_ex(("127.0.0.1", 8080)) == 0, 10)
line, carried = socket.create_server(("127.0.0.1", 8081)), []
def carry(source, sink, rate):
    try:
        while data := source.recv(32768):
            time.sleep(len(data) / rate), sink.sendall(data), carried.append(len(data))
        sink.shutdown(socket.SHUT_WR)
    except OSError:
        pass
def relay():
    while near := line.accept()[0]:
        far = socket.create_connection((m.ip(0), 7380) if CONTROL else ("127.0.0.1", 8080))
        for way in (near, far), (far, near):
            threading.Thread(target=carry, args=(*way, 250e3), daemon=True).start()
line.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 65536), threading.Thread(target=relay, daemon=True).start()
open("/proc/sys/net/ipv4/tcp_wmem", "w").write("4096 16384 131072")  # this namespace's own: loopback would take megabytes at once, as no slow line does
open(f"{HOME}/area.pmtiles", "wb").write(os.urandom(4_000_000))
put = spawn(m.binary, "file", "put", "--node", "127.0.0.1:8081", "--patience", "20s", "area.pmtiles", stdout=sp.DEVNULL, stderr=open(f"{HOME}/said", "w"))
until(lambda: put.poll() is not None, 90)
finish(put.poll() == 0, f"exit code {put.poll()} after {sum(carried) / 1e6:.0f} MB had crossed the line; it said {open(HOME + '/said').read()[-200:]!r}")
