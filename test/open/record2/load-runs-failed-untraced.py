#!/usr/bin/env python3
"""Every put must end, and every reader of the urgent updates must agree with the stream, under faults and load.

Neither symptom has been seen again, so this searches: it runs a trial of test/record with promotions and power cuts, on a new seed
or on the one that follows the program's path. It takes about four minutes, and runs only by name.
"""
import pathlib
import random
import re
import subprocess
import sys
import tempfile

SYMPTOMS = r"^.*not within \d+ s: (\[.*'put_.*\] end|readers reach).*|^.*file put gave up.*|^prefix/agreement: BROKEN.*\n.*"
seed: int = int(sys.argv[2]) if len(sys.argv) > 2 else 2 * random.randrange(1000, 10**6)
with tempfile.TemporaryDirectory() as out:
    runner = pathlib.Path(__file__).resolve().parents[2] / "record/run.py"
    subprocess.run([sys.executable, "-B", runner, "--program", sys.argv[1], "--out", out, str(seed)])
    diary: str = pathlib.Path(out, str(seed), "diary.txt").read_text()
if found := re.search(SYMPTOMS, diary, re.MULTILINE):
    print(f"FAIL: with the seed {seed}:", *found[0].split())
    sys.exit(1)
if "prefix/agreement: kept" not in diary:
    print(f"ERROR: the trial with the seed {seed} was not judged")
    sys.exit(2)
print(f"PASS: with the seed {seed} every put ended, and the readers agreed")
