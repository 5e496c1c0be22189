#!/usr/bin/env python3
"""Prints the status of each node that can be the post, a line of JSON a second, until it is stopped. Run it beside the publisher's box.

    posts.py SCENARIO.json START BOX_LOG BOX_PID > RUN_FOLDER/posts.jsonl

START is the run's --start-at, in seconds since 1970. BOX_LOG is that box's standard error, which says where the first post is.
"""
import functools
import http.client
import json
import pathlib
import re
import subprocess
import sys
import threading
import time
import urllib.request
from collections.abc import Callable

PATIENCE_S = 5


def status_at(address: str, token: str | None = None) -> urllib.request.Request:
    return urllib.request.Request(f"http://{address}/v1/status", headers={"Authorization": f"Bearer {token}"} if token else {})


def find_first_post(log: pathlib.Path) -> urllib.request.Request | None:
    page = re.search(r"live page is at http://(?:box:(\w+)@)?([^/]+)/", log.read_text())
    return status_at(page[2], page[1]) if page else None


def find_spare(box_pid: str, node: int) -> urllib.request.Request | None:
    pid = subprocess.run(["pgrep", "-P", box_pid, "-f", f"/tablet-{node} "], capture_output=True, text=True).stdout.strip()
    port = re.search(rf"(127\.0\.0\.1:\d+) .*pid={pid},", subprocess.run(["ss", "-ltnp"], capture_output=True, text=True).stdout)
    return status_at(port[1]) if port else None


def follow(node: int, find: Callable[[], urllib.request.Request | None], start: float) -> None:
    request = None
    while True:
        time.sleep(max(1 - time.time() % 1, start - time.time()))
        asked = time.time()
        if not (request := request or find()):
            continue
        try:
            with urllib.request.urlopen(request, timeout=PATIENCE_S) as answer:
                status = json.load(answer)
            status |= {key: len(status[key]) for key in ("unanswered", "awaited") if key in status}  # at first they list the whole site
        except (OSError, http.client.HTTPException) as error:
            request, status = None, {"error": str(error)}
        sys.stdout.write(json.dumps({"t_s": round(asked - start, 2), "took_s": round(time.time() - asked, 3), "node": node, **status}) + "\n")
        sys.stdout.flush()


if __name__ == "__main__":
    if len(sys.argv) != 5:
        sys.exit(__doc__)
    scenario, start, log, box_pid = sys.argv[1:]
    for spare in json.loads(pathlib.Path(scenario).read_text()).get("spares", []):
        threading.Thread(target=follow, args=(spare, functools.partial(find_spare, box_pid, spare), float(start)), daemon=True).start()
    follow(0, functools.partial(find_first_post, pathlib.Path(log)), float(start))
