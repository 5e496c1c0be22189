"""A stopped cot-in with 50 markers in its spool, all at latitude 51.25."""
import datetime
import pathlib
import socket
import time
import uuid
from typing import Any

from common import Mesh, site, stream
from stage import BIN, HOME, accepting, spawn, until


def cot_in(m: Mesh) -> Any:
    """Returns the bridge once it takes events, or has died."""
    log = pathlib.Path(f"{HOME}/bridge.log")
    bridge = spawn(BIN, "bridge", "cot-in", "--node", m.api(0), "--state", "state", stderr=log.open("w"))
    assert until(lambda: "taking events" in log.read_text() or bridge.poll() is not None, 20)
    return bridge


def send(*uids: str) -> None:
    made, stale = (f"{datetime.datetime.now(datetime.timezone.utc) + datetime.timedelta(hours=h):%Y-%m-%dT%H:%M:%S}Z" for h in (0, 1))
    with socket.create_connection(("127.0.0.1", 8087), 60) as connection:
        connection.sendall("".join(f'<event version="2.0" uid="{uid}" type="b-m-p-s-m" how="m-g" time="{made}" start="{made}" stale="{stale}">'
                                   '<point lat="51.25" lon="-2.6" hae="0" ce="5" le="5"/><detail></detail></event>' for uid in uids).encode())
        connection.shutdown(socket.SHUT_WR)
        while connection.recv(4096):
            pass


def events(m: Mesh, uid: str) -> list[str]:
    return [u["text"] for u in stream(m, 0) if f'uid="{uid}' in u.get("text", "")]


def spooled() -> tuple[Mesh, pathlib.Path, bytearray]:
    m = site(3)
    m.start(*m.nodes)
    accepting(m)
    bridge = cot_in(m)
    send("first")
    assert until(lambda: events(m, "first"), 20)
    m.kill(0)
    send(*(f"marker-{i:03}" for i in range(50)))
    bridge.terminate()
    assert bridge.wait(60) == 0
    m.start(0)
    accepting(m)
    (path,) = [p for p in pathlib.Path(f"{HOME}/state").iterdir() if p.is_file() and b"marker-020" in p.read_bytes()]
    return m, path, bytearray(path.read_bytes())


def goes_on(m: Mesh) -> bool:
    """Whether the bridge lives, and publishes new events, at one of three starts."""
    for _ in range(3):
        bridge = cot_in(m)
        try:
            for _ in range(10):
                send(f"last-{uuid.uuid4()}")
                time.sleep(0.2)
        except OSError:
            pass
        if not until(lambda: bridge.poll() is not None, 5):
            return bool(until(lambda: len(events(m, "last")) >= 10, 30))
    return False
