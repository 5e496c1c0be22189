"""Three cells in a row are joined by two links each. After 14 s flat out, one of those is not held."""
import csv
import json
import subprocess
import sys
import tempfile

cells, joints = (range(17), range(17, 33), range(33, 49)), {(16, 17), (15, 18), (32, 33), (31, 34)}
site = {"seed": 4, "nodes": 49, "duration": "20s", "links": [], "radio": {"byte_share": 0.966, "latency": "300us"},
        "load": [{"pps": 1}, {"at": "6s", "pps": "max"}],
        "cells": [{"pps": 863, "group": {"loss": 0.05}, "nodes": list(cell)} for cell in cells] + [{"pps": 345, "nodes": pair} for pair in sorted(joints)]}
with tempfile.TemporaryDirectory() as folder:
    with open(f"{folder}/site.json", "w") as file:
        json.dump(site, file)
    subprocess.run([sys.argv[1], "sim", file.name, "--stand-in", "--workers", "1", "--out", f"{folder}/run"], capture_output=True)
    with open(f"{folder}/run/links.csv") as file:
        unheld = joints - {(int(row["from"]), int(row["to"])) for row in csv.DictReader(file) if 18 < float(row["t_s"]) <= 20}
print("FAIL:" if unheld else "PASS:", f"{len(unheld)} of the links between cells are not held")
sys.exit(bool(unheld))
