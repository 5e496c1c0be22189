"""Reports take only the ways with the fewest hops, so a slow short way leaves a fast long one idle."""
import csv
import subprocess
import sys
import tempfile

SITE = """{nodes: 6, duration: 30s, load: [{pps: 0}], reports: [{at: 2s, every: 100ms, bytes: 30000, nodes: [5]}],
  links: [[0,1,400], [0,2,400], [1,2,400], [1,5,40], [2,3,200], [3,4,200], [4,5,200]]}"""
CUT = 240

with tempfile.TemporaryDirectory() as folder:
    with open(f"{folder}/site.yaml", "w") as file:
        file.write(SITE)
    subprocess.run([sys.argv[1], "sim", file.name, "--out", f"{folder}/run", "--stand-in"], capture_output=True)
    with open(f"{folder}/run/reports.csv") as rows:
        accepted = sum(row["step"] == "accepted" and 10 <= float(row["t_s"]) < 30 for row in csv.DictReader(rows))
share = accepted * 30000 / 1024 / 20 / CUT
print("FAIL:" if share < 0.85 else "PASS:", f"reports carried {share:.0%} of the cut")
sys.exit(share < 0.85)
