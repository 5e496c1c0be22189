#!/usr/bin/env python3
"""A put loses its last answer, after its file is listed. Somebody else puts a newer version, and then the first put tries again by itself.

Expected: the newer version stays.
`control` loses no answer."""
import sys; sys.dont_write_bytecode = True
import contextlib, pathlib
from common import *

m, listener, broken = mesh(3, CORE), socket.create_server(("127.0.0.1", 9000)), threading.Event()


def relay(source: socket.socket, sink: socket.socket, loses: bool) -> None:
    with contextlib.suppress(OSError):
        while (data := source.recv(65536)) and not (loses and b'"sha256"' in data and broken.wait()):
            sink.sendall(data)
        sink.shutdown(socket.SHUT_RDWR)


def proxy() -> None:
    while True:
        client, post = listener.accept()[0], socket.create_connection((m.ip(0), 7380))
        for args in (client, post, False), (post, client, not CONTROL and not broken.is_set()):
            threading.Thread(target=relay, args=args, daemon=True).start()


def plan() -> str:
    return m.ask(2, "/v1/files/plan").read().decode()


def put(address: str, text: str) -> sp.Popen:
    pathlib.Path(HOME, text).write_text(text)
    command = spawn(BIN, "file", "put", "--node", address, "--name", "plan", text)
    assert until(lambda: plan() == text, 20), f"the {text} version never came"
    return command


m.start(*m.nodes), accepting(m), threading.Thread(target=proxy, daemon=True).start()
first = put("127.0.0.1:9000", "old")
assert put(m.api(0), "new").wait() == 0
broken.set(), first.wait(), time.sleep(2)
finish(plan() == "new", f"the tablet ends with the {plan()} version")
