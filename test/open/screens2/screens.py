"""What these cases share: the map's program through its page's routes, and a client that keeps what ATAK does."""
import datetime, http.client, itertools, json, os, re, socket, subprocess, sys, threading, time, uuid
import xml.etree.ElementTree as ET
from typing import Any
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../kit"))
from stage import BIN, CONTROL, ERRORS, HOME, Mesh, accepting, beside, finish, mesh, now, spawn, until

Json = dict[str, Any]


def site(size: int = 4, pairs: list[tuple[int, int]] | None = None, **more: Any) -> Mesh:
    m = mesh(size, pairs or list(itertools.combinations(range(size), 2)), **more)
    m.padded = False
    m.start(*m.nodes)
    accepting(m)
    return m


def publish(m: Mesh, body: str | bytes, query: str = "", key: str = "", node: int = 0) -> Json:
    answer: Json = json.load(m.ask(node, "/v1/updates?" + query, body.encode() if isinstance(body, str) else body, {"Idempotency-Key": key} if key else {}, 60))
    assert answer["verdict"] == "accepted", answer
    return answer


def point(id: str, lat: float = 51.5, **properties: Any) -> str:
    return json.dumps({"type": "Feature", "id": id, "properties": {"name": id, **properties}, "geometry": {"type": "Point", "coordinates": [-2.6, lat]}})


def bridge(m: Mesh, n: int, kind: str, ready: str, *flags: object) -> subprocess.Popen[bytes]:
    log = f"{HOME}/{kind}-{n}.log"
    process = spawn(m.binary, "bridge", kind, "--node", m.api(n), "--state", f"{HOME}/{kind}-{n}", *flags, stderr=open(log, "w"))
    assert until(lambda: ready in open(log).read(), 20), open(log).read()
    return process


def serve(m: Mesh, n: int) -> subprocess.Popen[bytes]: return bridge(m, n, "cot-out", "serving TAK", "--port", 8100 + n)
def cot_in(m: Mesh) -> subprocess.Popen[bytes]: return bridge(m, 0, "cot-in", "taking events")
def to_cot_in(xml: bytes) -> None: socket.socket(type=socket.SOCK_DGRAM).sendto(xml, ("127.0.0.1", 8087))
def utc(offset: float = 0) -> str: return (datetime.datetime.now(datetime.timezone.utc) + datetime.timedelta(seconds=offset)).strftime("%Y-%m-%dT%H:%M:%S.%f")[:-3] + "Z"


def event(uid: str, kind: str = "a-f-G-U-C", life: float = 3600, lat: float = 51.5, detail: str = "") -> bytes:
    return (f'<event version="2.0" uid="{uid}" type="{kind}" how="m-g" time="{utc()}" start="{utc()}" stale="{utc(life)}">'
            f'<point lat="{lat}" lon="-2.6" hae="0" ce="5" le="5"/><detail>{detail}</detail></event>').encode()


def alarm(unit: str) -> bytes: return event(f"{unit}-9-1-1", "b-a-o-tbl", 10, detail=f'<link uid="{unit}" type="a-f-G-U-C" relation="p-p"/><contact callsign="{unit}-Alert"/><emergency type="911 Alert">{unit}</emergency>')
def all_clear(unit: str) -> bytes: return event(f"{unit}-9-1-1", "b-a-o-can", 10, detail=f'<emergency cancel="true">{unit}</emergency>')


class Atak:
    """`items` is its map, `alerts` its list of emergencies, `raised` each time that one began, and `lines` its chat by id."""
    def __init__(self, n: int) -> None:
        self.n, self.uid, self.callsign = n, f"ANDROID-{n}", f"BOAT{n}"
        self.items: dict[str, ET.Element] = {}
        self.alerts: dict[str, bytes] = {}
        self.raised: list[str] = []
        self.deleted: list[str] = []
        self.lines: dict[str, str] = {}
        self.connect()

    def connect(self) -> None:
        self.socket = socket.create_connection(("127.0.0.1", 8100 + self.n))
        threading.Thread(target=self.run, args=(self.socket,), daemon=True).start()
        self.send(event(self.uid, life=375, detail=f'<takv platform="ATAK-CIV" version="4.6"/><contact endpoint="*:-1:stcp" callsign="{self.callsign}"/><__group name="Cyan" role="Team Member"/>'))

    def send(self, xml: bytes) -> None: self.socket.sendall(xml)

    def run(self, connection: socket.socket, held: bytes = b"") -> None:
        try:
            while data := connection.recv(1 << 20):
                *whole, held = (held + data).split(b"</event>")
                for text in whole:
                    self.take(text[text.index(b"<event"):] + b"</event>")
        except OSError:
            pass

    def take(self, xml: bytes) -> None:
        e: Any = ET.fromstring(xml)
        uid, kind, emergency = e.get("uid"), e.get("type"), e.find("detail/emergency")
        if kind == "b-t-f":
            self.lines.setdefault(e.find("detail/__chat").get("messageId"), e.findtext("detail/remarks"))
        elif kind == "t-x-d-d":
            if e.find("detail/__forcedelete") is not None and self.items.pop(target := e.find("detail/link").get("uid"), None) is not None:
                self.deleted.append(target)
        elif emergency is not None and emergency.get("cancel") == "true":
            self.alerts.pop(uid, None), self.items.pop(uid, None)
        elif not kind.startswith("t-"):
            self.items[uid] = e
            if emergency is not None and uid not in self.alerts:
                self.alerts[uid] = xml
                self.raised.append(uid)


class Map:
    def __init__(self, m: Mesh, n: int, program: str = "tidecast-map", name: int | None = None) -> None:
        name = n if name is None else name
        self.port, self.log, self.key = 7390 + name, f"{HOME}/map{name}.log", ""
        self.proc = spawn(beside(program), "--node", m.api(n), "--state", f"{HOME}/map{name}.json", "--port", self.port, stderr=open(self.log, "w"))
        assert until(lambda: self.look().get("connected") and "dispatch#key=" in open(self.log).read(), 20), open(self.log).read()
        self.key = re.findall(r"dispatch#key=(\w+)", open(self.log).read())[-1]

    def stop(self) -> None: self.proc.terminate(), self.proc.wait()

    def ask(self, path: str, body: str | None = None) -> http.client.HTTPResponse:
        connection = http.client.HTTPConnection("127.0.0.1", self.port, timeout=40)
        connection.request("GET" if body is None else "POST", path, body, {"Authorization": "Bearer " + self.key} if "dispatch" in path else {})
        return connection.getresponse()

    def do(self, path: str, **request: Any) -> None:
        answer = self.ask(path, json.dumps({"key": str(uuid.uuid4()), **request}))
        assert answer.status == 200, (answer.status, answer.read())

    def look(self) -> Json:
        try:
            return dict(json.load(self.ask("/changes?edition=&after=0")))
        except ERRORS:
            return {}

    def alerts(self) -> list[Json]: return self.look().get("alerts") or []
    def panel(self) -> list[str]: return ["CANCELLED: " + a["cancels"] if a.get("cancels") else a.get("text", "") for a in self.alerts()]
    def orders(self) -> list[Json]: return list(json.load(self.ask("/orders")))
    def drawn(self) -> Json: return {key: e for key, e in self.look().get("features", {}).items() if not e.get("removed")}
    def reports(self, kind: str) -> Json: return {key: e for key, e in self.drawn().items() if e.get("report", {}).get("kind") == kind}
    def remove(self, key: str) -> None: self.do("/dispatch/remove", target=key, **{k: v for k, v in self.drawn()[key].items() if k == "name"})
    def fix(self, lat: float) -> None: assert self.ask(f"/position?lat={lat}&lon=-2.6&accuracy_m=5", "").status == 204
    def acknowledge(self) -> None: assert self.ask("/dismiss", json.dumps({a["key"]: a["text"] for a in self.alerts()})).status == 200
