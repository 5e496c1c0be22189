"""Replays the campaign's trial 770391: a stick gives fewer of the post's updates once other nodes have exported to it."""
import pathlib
import subprocess
import sys
import tempfile

with tempfile.TemporaryDirectory() as folder:
    trial = pathlib.Path(__file__).with_name("770391.yaml")
    run = subprocess.run([sys.argv[1], "sim", "--campaign", trial, "--out", f"{folder}/run"], capture_output=True, text=True)
said = " ".join((run.stdout + run.stderr).split())
shows = "the record is broken" in said
print("FAIL:" if shows else "ERROR:" if run.returncode else "PASS:", said[-250:])
sys.exit(1 if shows else 2 if run.returncode else 0)
