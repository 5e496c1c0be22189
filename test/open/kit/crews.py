"""What the connectors' cases share: a client that sends and keeps what ATAK 4.6 does, and the map's program."""
import os, sys
sys.dont_write_bytecode = True
from gear import *
import http.client, uuid, xml.etree.ElementTree as ET
from xml.sax.saxutils import escape, quoteattr

EVERYBODY = "All Chat Rooms"


def serve(m, n, *flags):
    """Starts node n's cot-out, on a port and in a folder of its own."""
    return Bridge(m, "cot-out", "--port", 8100 + n, "--state", f"{HOME}/out-{n}", *flags, node=n).says("serving TAK")


def order(m, text, query="", node=0):
    answer = json.load(m.ask(node, "/v1/updates?urgent=true" + query, text.encode(), timeout=60))
    assert answer["verdict"] == "accepted", answer
    return answer["seq"]


class Atak:
    """`items` is its map, `alerts` its list of emergencies, and `lines` its chat, in the order of the screen."""
    def __init__(self, n, callsign=None):
        self.n, self.uid, self.callsign = n, f"ANDROID-{n:016x}", callsign or f"BOAT{n}"
        self.items, self.alerts, self.lines, self.got, self.lock = {}, {}, [], [], threading.Lock()
        self.connect()

    def connect(self):
        self.socket = socket.create_connection(("127.0.0.1", 8100 + self.n))
        threading.Thread(target=self.run, args=(self.socket,), daemon=True).start()
        self.position()

    def hang_up(self): self.socket.shutdown(socket.SHUT_RDWR), self.socket.close()

    def send(self, *events):
        with self.lock:
            self.socket.sendall(b"".join(b'<?xml version="1.0"?>\n' + e for e in events))

    def run(self, connection, held=b""):
        try:
            while data := connection.recv(1 << 20):
                *whole, held = (held + data).split(b"</event>")
                for text in whole:
                    self.take(ET.fromstring(text[text.index(b"<event"):] + b"</event>"))
        except OSError:
            pass

    def take(self, e):
        uid, kind, emergency = e.get("uid"), e.get("type"), e.find("detail/emergency")
        self.got.append((now(), kind, uid))
        if kind == "b-t-f":
            chat = e.find("detail/__chat")
            sender = chat.find("chatgrp").get("uid0")
            if all(line["id"] != chat.get("messageId") for line in self.lines):
                self.lines.append({"id": chat.get("messageId"), "from": sender, "room": sender if chat.get("id") == self.uid else chat.get("id"),
                                   "text": e.findtext("detail/remarks"), "read": False, "at": now()})
        elif kind == "t-x-d-d":  # which takes away a marker, and never an alert
            if e.find("detail/__forcedelete") is not None:
                self.items.pop(e.find("detail/link").get("uid"), None)
        elif emergency is not None and emergency.get("cancel") == "true":
            self.alerts.pop(uid, None), self.items.pop(uid, None)
        elif not kind.startswith("t-"):
            if uid not in self.items or self.items[uid].get("type").startswith("u-d-f") == kind.startswith("u-d-f"):  # a marker cannot become a shape
                self.items[uid] = e
            if emergency is not None:
                self.alerts.setdefault(uid, now())

    def room(self, name): return [line["text"] for line in self.lines if line["room"] == name]
    def orders(self): return self.room("tidecast-post")
    def notices(self): return [line["text"] for line in self.lines if line["from"] == "tidecast"]

    def position(self, lat=51.5):
        self.send(event(self.uid, life=375, lat=lat, detail=f'<takv platform="ATAK-CIV" version="4.6"/><contact endpoint="*:-1:stcp" callsign="{self.callsign}"/>'
                                                            '<__group name="Cyan" role="Team Member"/>'))

    def sos(self):
        self.send(event(f"{self.uid}-9-1-1", "b-a-o-tbl", 10, detail=f'<link uid="{self.uid}" type="a-f-G-U-C" relation="p-p"/>'
                        f'<contact callsign="{self.callsign}-Alert"/><emergency type="911 Alert">{self.callsign}</emergency>'))

    def safe(self): self.send(event(f"{self.uid}-9-1-1", "b-a-o-can", 10, detail=f'<emergency cancel="true">{self.callsign}</emergency>'))

    def marker(self, uid, lat=51.5, to=()):
        self.send(event(uid, "a-u-G", 300, lat, f'<archive/><contact callsign="{uid}"/><link uid="{self.uid}" type="a-f-G-U-C" relation="p-p"/>' + self.addressed(to)))

    def addressed(self, callsigns): return "<marti>" + "".join(f"<dest callsign={quoteattr(c)}/>" for c in callsigns) + "</marti>" if callsigns else ""
    def name_of(self, uid): return self.items[uid].find("detail/contact").get("callsign")

    def chat_tag(self, tag, id, room, title, members):
        group = "".join(f" uid{i}={quoteattr(uid)}" for i, uid in enumerate([self.uid, *members]))
        return (f'<{tag} id={quoteattr(room)} messageId={quoteattr(id)} senderCallsign="{self.callsign}" chatroom={quoteattr(title)} groupOwner="false">'
                f'<chatgrp id={quoteattr(room)}{group}/></{tag}><link uid="{self.uid}" type="a-f-G-U-C" relation="p-p"/>')

    def say(self, text, room=EVERYBODY, members=None):
        """`members` has the callsign of each uid in a team. ATAK sends each of them its own copy, with the same id, which lists them all."""
        id, title = str(uuid.uuid4()), room
        if room in self.items:
            title = self.name_of(room)
            members = {room: title}
        detail = self.chat_tag("__chat", id, room, title, members or [room]) + f'<remarks source="BAO.F.ATAK.{self.uid}" time="{utc()}">{escape(text)}</remarks>'
        for to in [[c] for c in members.values()] if members else [[]]:
            self.send(event(f"GeoChat.{self.uid}.{room}.{id}", "b-t-f", 86400, detail=detail + self.addressed(to)))

    def open_chat(self, room="tidecast-post"):
        """All of a conversation counts as read once it is on the screen. ATAK sends one receipt, for the last line that was unread."""
        unread = [line for line in self.lines if line["room"] == room and not line["read"]]
        for line in unread:
            line["read"] = True
        for line in unread[-1:]:
            self.send(event(line["id"], "b-t-f-r", 86400, detail=self.chat_tag("__chatreceipt", line["id"], room, self.name_of(room), [room]) + self.addressed([self.name_of(room)])))


class Map:
    def __init__(self, m, n, folder="."):
        self.port, self.log = 7390 + n, f"{HOME}/map{n}.log"
        out = open(self.log, "a")
        self.proc = spawn(beside("tidecast-map"), "--node", m.api(n), "--state", f"{HOME}/{folder}/map{n}.json", "--port", self.port, stdout=out, stderr=out)
        assert until(self.look, 20), "the map did not start"

    def ask(self, path, body=None, headers={}):
        connection = http.client.HTTPConnection("127.0.0.1", self.port, timeout=30)
        connection.request("GET" if body is None else "POST", path, body, headers)
        return connection.getresponse()

    def look(self):
        try:
            return json.load(self.ask("/changes?edition=&after=0"))
        except ERRORS:
            return {}

    def panel(self): return [a["text"] for a in self.look().get("alerts") or [] if not a.get("dismissed")]
    def reports(self, kind): return {key: e["report"] for key, e in self.look().get("features", {}).items() if not e.get("removed") and e.get("report", {}).get("kind") == kind}

    def dispatch(self, what, **fields):
        key = re.search(r"\?dispatch#key=(\w+)", open(self.log).read())[1]
        answer = self.ask(f"/dispatch/{what}", json.dumps({"key": str(uuid.uuid4()), **fields}), {"Authorization": f"Bearer {key}", "Content-Type": "application/json"})
        assert answer.status == 200, answer.read()
