"""Runs scenarios in the simulator. A bug shows if a promise is broken in any."""
import concurrent.futures
import subprocess
import sys
import tempfile


def simulate(scenario):
    is_trial = "\n---\n" in scenario
    with tempfile.TemporaryDirectory() as folder:
        with open(f"{folder}/site.yaml", "w") as file:
            file.write(scenario)
        return subprocess.run([sys.argv[1], "sim", file.name, "--out", f"{folder}/run", "--campaign" if is_trial else "--stand-in"], capture_output=True, text=True)


def judge(*scenarios):
    with concurrent.futures.ThreadPoolExecutor() as pool:
        runs = list(pool.map(simulate, scenarios))
    shows, failed = sum("BROKEN" in run.stdout for run in runs), any(run.returncode for run in runs)
    said = " ".join(word for run in runs for word in run.stderr.split()) or "every promise was kept"
    print("FAIL:" if shows else "ERROR:" if failed else "PASS:", f"{shows} of {len(runs)} sites; {said}" if len(runs) > 1 else said)
    sys.exit(1 if shows else 2 if failed else 0)
