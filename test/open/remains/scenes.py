"""What these cases share. Import it first, since it puts the kit and the restaged cases' helpers on the path."""
import json
import os
import re
import signal
import struct
import subprocess
import sys
import time
import urllib.parse

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../../restaged"))
from common import Json, Mesh, level, must, site
from stage import ERRORS, HOME, accepting, bulk, until

MARKS = ("superseded", "unjudged", "again", "may_repeat", "passed")


def begin(m: Mesh) -> Mesh:
    """Gives every node ten updates. Tablets 1 and 2 start first, so that they are on the panel."""
    m.start(0, 1, 2)
    accepting(m)
    m.start(*m.nodes)
    bulk(m, "before", 10)
    level(m, 0, *m.nodes)
    return m


def two_sides(padded: bool = False) -> Mesh:
    """The post is in the west with tablets 1 and 2. Its spare, 3, is in the east with 4 and 5."""
    m = begin(site(6, 3, padded=padded))
    m.split([0, 1, 2])
    return m


def post(m: Mesh, n: int, body: str, key: str = "", **query: str) -> None:
    """Publishes over HTTP, with retries under one key."""
    def is_accepted() -> bool:
        try:
            answer = m.ask(n, "/v1/updates?" + urllib.parse.urlencode(query), body.encode(), {"Idempotency-Key": key or body.split()[0]}, 60)
            return bool(json.load(answer)["verdict"] == "accepted")
        except ERRORS:
            return False
    assert until(is_accepted, 60), f"node {n} did not accept {body!r}"


def events(m: Mesh, n: int, query: str) -> list[Json]:
    """The updates and notices that one request gives."""
    lines = m.ask(n, f"/v1/updates?{query}", timeout=30).read().splitlines()
    return [json.loads(line.removeprefix(b"data: ")) for line in lines if line.startswith((b"data: ", b"{"))]


def held(m: Mesh, n: int, subject: str) -> tuple[str, list[str]]:
    """A subject's text and marks in an exact state. The text is empty if it has no value."""
    for value in map(json.loads, must(m, n, "state", "--json").splitlines()):
        if value.get("subject") == subject:
            return value["text"], [mark for mark in MARKS if value.get(mark)]
    return "", []


def shift_clock(m: Mesh, n: int, seconds: int) -> None:
    """Moves the time of day of one node's process, as libfaketime would a C program's. It needs x86-64."""
    process = m.procs[n]
    with open(f"/proc/{process.pid}/maps") as maps:
        start, end = (int(x, 16) for x in re.findall(r"^(\w+)-(\w+).*\[vdso\]", maps.read(), re.M)[0])
    process.send_signal(signal.SIGSTOP)
    time.sleep(0.2)
    with open(f"/proc/{process.pid}/mem", "r+b", 0) as memory:
        with open(f"{HOME}/vdso", "wb") as copy:
            copy.write(os.pread(memory.fileno(), end - start, start))
        symbols = subprocess.run(["objdump", "-T", copy.name], capture_output=True, text=True, check=True).stdout
        entry, stub = start + int(re.findall(r"^(\w+).*__vdso_clock_gettime", symbols, re.M)[0], 16), end - 64
        # mov eax, 228; syscall; test edi, edi; jnz out; mov rcx, seconds; add [rsi], rcx; out: ret
        os.pwrite(memory.fileno(), bytes.fromhex("b8e40000000f0585ff750d48b9") + struct.pack("<q", seconds) + bytes.fromhex("48010ec3"), stub)
        os.pwrite(memory.fileno(), b"\xe9" + struct.pack("<i", stub - entry - 5), entry)
    process.send_signal(signal.SIGCONT)
