"""Through a bad hour, a valley with crowds on shared channels is over 5 s stale at the 95th percentile."""
import json
import pathlib
import subprocess
import sys
import tempfile

site = pathlib.Path(__file__).parent / "valley-with-cells.yaml"
with tempfile.TemporaryDirectory() as folder:
    subprocess.run([sys.argv[1], "sim", site, "--stand-in", "--out", folder], capture_output=True)
    stale = json.loads(pathlib.Path(folder, "result.json").read_text())["stale_p95_s"]
print("FAIL:" if stale > 5 else "PASS:", f"{stale:.1f} s stale")
sys.exit(stale > 5)
