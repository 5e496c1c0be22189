"""A client of a node's HTTP API, for Python 3.9 or later. Copy it into your program."""
import json
import time
from contextlib import closing, contextmanager
from http.client import HTTPConnection, HTTPException, HTTPResponse, HTTPSConnection
from io import BytesIO
from typing import Any, Iterator, Union
from urllib.parse import urlencode, urlsplit

Fields = dict[str, Any]  # docs/openapi.yaml lists them

SILENCE_S = 30  # a node is never silent for longer than 10 s
RETRY_S = 1


class Refusal(Exception):
    """Trying again would not help. After a problem of kind "hole", follow from its "resume" to skip the lost updates."""

    def __init__(self, problem: Fields) -> None:
        super().__init__(problem["reason"])
        self.problem = problem


class Client:
    def __init__(self, url: str = "http://127.0.0.1:7380", token: str = "") -> None:
        self._url = urlsplit(url)
        if self._url.scheme not in ("http", "https") or not self._url.hostname or self._url.port == 0:
            raise ValueError(f"{url!r} is no URL such as http://127.0.0.1:7380")
        self._headers = {"Authorization": "Bearer " + token.strip("\ufeff \r\n")} if token else {}

    def publish(self, body: Union[bytes, str], key: str, patience_s: float = 60, **parameters: Union[str, list[str]]) -> Fields:
        """Publishes once, however many attempts that takes. After any error but a Refusal, call it again with the same key.

        For an order, give urgent="true", and perhaps to=["Boat 12", "North"].
        """
        if not key.strip():
            raise ValueError("the key is empty, so a second attempt could publish twice")
        for name, values in parameters.items():
            if not urlencode({name: values}, doseq=True):  # an order with no "to" would be for everybody
                raise ValueError(f"{name} is empty: give it a value, or leave it out")
        body = body.encode() if isinstance(body, str) else body
        deadline, in_doubt = time.monotonic() + patience_s, False
        while True:
            took_nothing = False
            try:
                with self._ask("POST", "updates", parameters, {"Idempotency-Key": key}, body) as answer:
                    outcome = _fields(answer)
                if outcome.get("verdict") == "accepted":
                    return outcome
                took_nothing = outcome.get("verdict", "refused" if 400 <= answer.status < 500 else "unknown") == "refused"
                if answer.getheader("Retry-After") or "verdict" not in outcome and _may_pass(answer):
                    raise ConnectionError(outcome["reason"])
            except (OSError, HTTPException) as error:
                in_doubt = in_doubt or not (took_nothing or isinstance(error, ConnectionRefusedError))
                if time.monotonic() > deadline:
                    raise
                time.sleep(RETRY_S)
            else:
                raise Refusal(outcome) if took_nothing and not in_doubt else ConnectionError("not known whether accepted: " + outcome["reason"])

    def follow(self, cursor: str = "0", **parameters: str) -> Iterator[Fields]:
        """Yields what comes after a cursor, or after "latest", for ever.

        Each event has a "cursor". Save it in one write with what you made of the event. Its "kind" is one of:

        update   Apply it. One that is "recovered" may be older than updates that came before it.
        branch   Undo every update whose number is above its "seq".
        place    A reader from "latest" starts here, or one of a subject has got here.
        waiting  Nothing can be read just now, for its "reason". The client keeps trying.
        """
        while True:
            try:
                for kind, data in self._events("updates", {**parameters, "after": cursor}):
                    if kind in ("update", "place"):
                        cursor = data["cursor"]
                        yield {**data, "kind": kind}
                    elif kind == "branch":
                        cursor = data["resume"]
                        yield {"kind": kind, "cursor": cursor, "seq": int(cursor.partition("@")[0]), "void": data.get("void", False)}
                    elif "reason" in data:
                        raise Refusal(data) if kind in ("refused", "hole", "other_site") else ConnectionError(data["reason"])
            except (OSError, HTTPException) as error:
                yield {"kind": "waiting", "cursor": cursor, "reason": str(error)}
            time.sleep(RETRY_S)

    def heard(self) -> Iterator[Fields]:
        """Yields news of the reports that crews in reach could not get to the post, for ever. Merge them with updates by "name".

        "heard" is "waiting" for one that stands, or says why it has left. Each connection starts with "reset", and lists
        all that stand before "current". "unreachable" has a "reason", and the client keeps trying.
        """
        while True:
            try:
                for kind, data in self._events("heard", {}):
                    if "heard" not in data:
                        raise Refusal(data) if kind == "refused" else ConnectionError(data["reason"])
                    yield data
            except (OSError, HTTPException) as error:
                yield {"heard": "unreachable", "reason": str(error)}
            time.sleep(RETRY_S)

    def _events(self, route: str, parameters: dict[str, str]) -> Iterator[tuple[str, Fields]]:
        """Yields the kind and data of one connection's events, or of its refusal."""
        with self._ask("GET", route, parameters, {"Tidecast-Notices": "true"}) as answer:
            if answer.status != 200:
                problem = _fields(answer)
                yield problem.get("kind", "busy" if _may_pass(answer) else "refused"), problem
                return
            block: dict[bytes, bytes] = {}
            for line in answer:
                name, _, value = line.partition(b":")
                block[name] = value.strip()
                if line == b"\n":  # an event that a break cut short never gets here
                    if b"data" in block:
                        yield block.get(b"event", b"update").decode(), json.loads(block[b"data"])
                    block = {}

    @contextmanager
    def _ask(self, method: str, route: str, parameters: Fields, headers: dict[str, str], body: bytes = b"") -> Iterator[HTTPResponse]:
        connect = HTTPSConnection if self._url.scheme == "https" else HTTPConnection
        with closing(connect(self._url.netloc, timeout=SILENCE_S)) as connection:
            # A file is sent in pieces, so the timeout is for silence and not for the whole of a slow upload.
            connection.request(method, f"{self._url.path.rstrip('/')}/v1/{route}?{urlencode(parameters, doseq=True)}", BytesIO(body),
                               self._headers | headers | {"Content-Length": str(len(body))})
            with connection.getresponse() as answer:
                yield answer


def _may_pass(answer: HTTPResponse) -> bool:
    return answer.status >= 500 or answer.status in (408, 429)


def _fields(answer: HTTPResponse) -> Fields:
    try:
        fields = dict(json.load(answer))
    except (ValueError, TypeError):
        fields = {}
    return fields if "verdict" in fields or "reason" in fields else {"reason": f"the answer was {answer.status}"}  # as from a proxy
