"""Runs a scenario in the simulator. A bug shows if a promise is broken."""
import subprocess
import sys
import tempfile


def judge(scenario):
    with tempfile.TemporaryDirectory() as folder:
        with open(f"{folder}/site.yaml", "w") as file:
            file.write(scenario)
        run = subprocess.run([sys.argv[1], "sim", file.name, "--out", f"{folder}/run", "--stand-in"], capture_output=True, text=True)
    shows = "BROKEN" in run.stdout
    print("FAIL:" if shows else "ERROR:" if run.returncode else "PASS:", " ".join(run.stderr.split()) or "every promise was kept")
    sys.exit(1 if shows else 2 if run.returncode else 0)
