"""An SOS waits for minutes behind its tablet's backlog of short urgent reports."""
import json
import pathlib
import subprocess
import sys
import tempfile

SITE = """{nodes: 3, links: [[0,1,400], [0,2,400], [1,2,400]], duration: 200s, load: [{pps: 1}],
reports: [{at: 1s, until: 13s, every: 20ms, bytes: 700, urgent: true, nodes: [2]}, {at: 14s, urgent: true, nodes: [2]}]}"""

with tempfile.TemporaryDirectory() as folder:
    site = pathlib.Path(folder, "site.yaml")
    site.write_text(SITE)
    subprocess.run([sys.argv[1], "sim", site, "--out", f"{folder}/run", "--stand-in"], capture_output=True, check=True)
    waited: float = json.loads(pathlib.Path(folder, "run/result.json").read_text())["reports"]["urgent_s"]
print("FAIL:" if waited > 60 else "PASS:", f"the last urgent report took {waited:.0f} s")
sys.exit(waited > 60)
