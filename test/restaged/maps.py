"""The map's program, driven through the routes that its page uses."""
import http.client
import json
import pathlib
import re
import uuid
from typing import Any

from common import Json, Mesh
from stage import ERRORS, HOME, beside, spawn, until


def point(id: str, name: str = "") -> str:
    return json.dumps({"type": "Feature", "id": id, "properties": {"name": name}, "geometry": {"type": "Point", "coordinates": [5.05, 51.8]}})


class Map:
    def __init__(self, m: Mesh, n: int) -> None:
        self.port, log = 7390 + n, pathlib.Path(f"{HOME}/map{n}.log")
        self.proc = spawn(beside("tidecast-map"), "--node", m.api(n), "--state", f"map{n}.json", "--port", self.port, stderr=log.open("w"))
        assert until(self.live, 30), log.read_text()
        self.key = "".join(re.findall(r"dispatch#key=(\w+)", log.read_text())[-1:])

    def ask(self, path: str, body: str | None = None) -> http.client.HTTPResponse:
        connection = http.client.HTTPConnection("127.0.0.1", self.port, timeout=40)
        connection.request("GET" if body is None else "POST", path, body, {"Authorization": "Bearer " + self.key} if "dispatch" in path else {})
        answer = connection.getresponse()
        assert body is None or answer.status < 300, (path, answer.status, answer.read())
        return answer

    def do(self, path: str, **request: Any) -> None:
        self.ask(path, json.dumps({"key": str(uuid.uuid4()), **request}))

    def look(self) -> Json:
        try:
            return dict(json.load(self.ask("/changes?edition=&after=0")))
        except ERRORS:
            return {}

    def live(self) -> bool:
        c = self.look()
        return bool(c.get("connected")) and c["stale_s"] is not None and c["stale_s"] < 5 and c.get("post_contact") not in ("silent", "cut off")

    def alerts(self) -> list[Json]:
        return [a for a in self.look().get("alerts") or [] if not a.get("dismissed")]

    def drawn(self) -> Json:
        return {key: e for key, e in self.look().get("features", {}).items() if not e.get("removed")}
