"""The audit's `gap-that-a-neighbour-shed` misses its rate when its nodes must share one core with programs that never rest. It does not show in every run."""
import os
import subprocess
import sys
import tempfile

BUSY_PROGRAMS = 8

with tempfile.TemporaryDirectory() as folder:
    subprocess.run(["go", "build", "-o", f"{folder}/audit", "./test/audit"], check=True)
    os.sched_setaffinity(0, {max(os.sched_getaffinity(0))})
    busy = [subprocess.Popen([sys.executable, "-c", "while True: pass"]) for _ in range(BUSY_PROGRAMS)]
    try:
        run = subprocess.run([f"{folder}/audit", "-binary", sys.argv[1], "-stories", "gap-that-a-neighbour-shed", "-out", f"{folder}/run"], capture_output=True, text=True)
    finally:
        for program in busy:
            program.kill()
said = " ".join((run.stdout + run.stderr).split())
shows = run.returncode != 0 and "the reader g" in said
print("FAIL:" if shows else "ERROR:" if run.returncode else "PASS:", said)
sys.exit(1 if shows else 2 if run.returncode else 0)
