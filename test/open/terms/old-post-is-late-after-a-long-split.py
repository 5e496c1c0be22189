"""Runs the audit's `long-branch` story. After the heal the old post is still over 5 s behind when delay is judged, in some runs.
It takes over three minutes, so on a slow machine give run.py more --seconds."""
from common import *

top = os.path.join(os.path.dirname(os.path.abspath(__file__)), "../../..")
run = sp.run(["go", "run", "./test/audit", "-stories", "long-branch", "-binary", BIN, "-out", f"{HOME}/audit"], cwd=top, stdout=sp.PIPE, stderr=sp.STDOUT, text=True)
print(run.stdout)
late = [line.strip() for line in run.stdout.splitlines() if "BROKEN delay" in line]
finish(True if run.returncode == 0 else False if late else None, late[0] if late else f"the audit exited with {run.returncode}")
