"""A client of a node's own cot-out, which sends and keeps what ATAK 4.6 does."""
import datetime
import pathlib
import socket
import threading
from typing import NamedTuple
from xml.etree import ElementTree

from common import Mesh
from stage import BIN, HOME, spawn, until

POST, EVERYBODY = "tidecast-post", "All Chat Rooms"


def event(uid: str, kind: str, life: int, detail: str) -> bytes:
    now = datetime.datetime.now(datetime.timezone.utc)
    made, stale = (f"{now + datetime.timedelta(seconds=s):%Y-%m-%dT%H:%M:%S.%f}"[:-3] + "Z" for s in (0, life))
    return (f'<event version="2.0" uid="{uid}" type="{kind}" how="m-g" time="{made}" start="{made}" stale="{stale}">'
            f'<point lat="51.5" lon="-2.6" hae="0" ce="5" le="5"/><detail>{detail}</detail></event>').encode()


def bridge(m: Mesh, name: str, n: int, says: str, *flags: object) -> None:
    log = pathlib.Path(f"{HOME}/{name}{n}.log")
    spawn(BIN, "bridge", name, "--node", m.api(n), "--state", f"{name}{n}", *flags, stderr=log.open("w"))
    assert until(lambda: says in log.read_text(), 20), log.read_text()


class Line(NamedTuple):
    id: str
    sender: str
    text: str


class Atak:
    def __init__(self, m: Mesh, n: int) -> None:
        bridge(m, "cot-out", n, "serving TAK", "--port", 8100 + n)
        self.uid, self.callsign, self.alerts, self.chat = f"ANDROID-{n:016x}", f"BOAT{n}", set[str](), list[Line]()
        self.socket = socket.create_connection(("127.0.0.1", 8100 + n))
        threading.Thread(target=self.read, daemon=True).start()
        self.socket.sendall(event(self.uid, "a-f-G-U-C", 375, '<takv platform="ATAK-CIV" version="4.6"/>'
                                  f'<contact endpoint="*:-1:stcp" callsign="{self.callsign}"/><__group name="Cyan" role="Team Member"/>'))

    def read(self) -> None:
        held = b""
        while data := self.socket.recv(1 << 20):
            *whole, held = (held + data).split(b"</event>")
            for e in (ElementTree.fromstring(text[text.index(b"<event"):] + b"</event>") for text in whole):
                if (emergency := e.find("detail/emergency")) is not None:
                    (self.alerts.discard if emergency.get("cancel") == "true" else self.alerts.add)(e.attrib["uid"])
                elif e.get("type") == "b-t-f" and (chat := e.find("detail/__chat")) is not None:
                    if all(line.id != chat.attrib["messageId"] for line in self.chat):
                        self.chat.append(Line(chat.attrib["messageId"], chat[0].attrib["uid0"], e.findtext("detail/remarks", "")))

    def heading(self, tag: str, id: str, room: str) -> str:
        return (f'<{tag} id="{room}" messageId="{id}" senderCallsign="{self.callsign}" chatroom="{room}" groupOwner="false">'
                f'<chatgrp id="{room}" uid0="{self.uid}" uid1="{room}"/></{tag}><link uid="{self.uid}" type="a-f-G-U-C" relation="p-p"/>')

    def say(self, id: str, text: str) -> None:
        self.socket.sendall(event(f"GeoChat.{self.uid}.{EVERYBODY}.{id}", "b-t-f", 86400,
                                  self.heading("__chat", id, EVERYBODY) + f"<remarks>{text}</remarks>"))

    def orders(self) -> list[Line]:
        return [line for line in self.chat if line.sender == POST]

    def open_orders(self) -> None:
        """All of a conversation counts as read once it is on the screen. ATAK sends one receipt, for the last line."""
        last, to = self.orders()[-1].id, '<marti><dest callsign="Command post"/></marti>'
        self.socket.sendall(event(last, "b-t-f-r", 86400, self.heading("__chatreceipt", last, POST) + to))
