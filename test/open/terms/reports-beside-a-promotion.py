#!/usr/bin/env python3
"""Promises `reports` and `prefix`, in trials with reports, failing disks, a split and a promotion.

Expected: every promise is kept.
Happens: a tablet's reports come out of order in two, and one number holds two updates in the third."""
import pathlib, subprocess, sys, tempfile

broken = []
for trial in sorted((pathlib.Path(__file__).parent / "trials").glob("reports-*.yaml")):
    with tempfile.TemporaryDirectory() as out:
        run = subprocess.run([sys.argv[1], "sim", "--campaign", trial, "--out", out], capture_output=True, text=True)
    if run.returncode:
        broken.append(f"{trial.stem}: {run.stderr.strip().splitlines()[-1]}")
print("FAIL: " + "; ".join(broken) if broken else "PASS: every promise was kept")
sys.exit(bool(broken))
