"""What the cases about a tracker's alerts share: a sender's connections, and a look at the state."""
import re, socket, time
from screens import Mesh, event


def call() -> socket.socket: return socket.create_connection(("127.0.0.1", 8087))
def addressed(name: str) -> str: return f'<marti><dest callsign="{name}"/></marti>' if name else ""
def raised(to: str = "") -> bytes: return event("T1", "b-a-o-tbl", 60, detail='<emergency type="911 Alert">T1</emergency>' + addressed(to))
def cancelled(to: str = "") -> bytes: return event("T1", "b-a-o-can", 10, detail='<emergency cancel="true">T1</emergency>' + addressed(to))


def say(connection: socket.socket, xml: bytes) -> None:
    connection.sendall(xml)
    time.sleep(3)


def stands(m: Mesh, to: str = "") -> bool:
    return bool(re.search("b-a-o-tbl", m.cli("state", "--node", m.api(0), "cot/T1" + (f"/alert/to/{to}" if to else "")).stdout))
