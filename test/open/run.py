#!/usr/bin/env python3
"""Runs the scripts that show the bugs which are still open. docs/known-issues.md describes each.

Every one is expected to fail, so this fails only if one cannot be staged. Most need root, since each makes
network, mount and process namespaces of its own. Some need strace, mosquitto, e2fsprogs or FUSE.
Name some to run only those: test/open/run.py links/lossy-ring-misses-its-rate
With --restaged it runs those of test/restaged instead, which show fixed bugs and must all pass.
"""
import argparse
import concurrent.futures
import os
import pathlib
import re
import signal
import subprocess
import sys
import tempfile
import time

HERE = pathlib.Path(__file__).resolve().parent
MEANINGS = {"PASS": "did not show", "FAIL": "shows"}
UNSTAGED = "could not be staged"


def name(case):
    return f"{case.parent.name}/{case.stem}"


def build_releases(cases, folder):
    """Builds the earlier releases that the cases name. Without git's history, those cases cannot be staged."""
    for commit in sorted({found for case in cases for found in re.findall(r'beside\("([0-9a-f]{7})"\)', case.read_text())}):
        with tempfile.TemporaryDirectory() as tree:
            if subprocess.run(f"git archive -o {tree}/tree.tar {commit}", shell=True, cwd=HERE.parent.parent, stderr=subprocess.DEVNULL).returncode:
                print(f"git does not have {commit}, so the cases that need it cannot be staged", flush=True)
            elif subprocess.run(f"tar -xf tree.tar && go build -o {folder}/{commit} ./cmd/tidecast", shell=True, cwd=tree).returncode:
                print(f"{commit} does not build, so the cases that need it cannot be staged", flush=True)


def run(case, program, deadline, must_pass):
    if time.monotonic() >= deadline:
        return "not run, for lack of time"
    script = subprocess.Popen([sys.executable, "-B", case, program], stdin=subprocess.DEVNULL, stdout=subprocess.PIPE,
                              stderr=subprocess.STDOUT, text=True, errors="replace", cwd=HERE.parent.parent, start_new_session=True)
    try:
        said, _ = script.communicate(timeout=deadline - time.monotonic())
    except subprocess.TimeoutExpired:
        os.killpg(script.pid, signal.SIGKILL)  # its namespaces end with it
        script.wait()
        return "ran out of time"
    last = (said.strip().splitlines() or [""])[-1]
    verdict, _, finding = last.partition(": ")
    diary = f"\n{said[-4000:]}" if must_pass and verdict != "PASS" else ""
    return f"{MEANINGS.get(verdict, UNSTAGED)}: {finding[:300]}{diary}"


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("cases", nargs="*")
    parser.add_argument("--seconds", type=int, default=240, help="the time for all of them together")
    parser.add_argument("--jobs", type=int, default=os.cpu_count(), help="how many run at once")
    parser.add_argument("--trials", action="store_true", help="run only those that replay simulated trials, whose results do not depend on the machine")
    parser.add_argument("--restaged", action="store_true", help="run test/restaged, and fail unless all pass")
    args = parser.parse_args()
    every = {name(case): case for case in sorted(HERE.parent.glob("restaged/*-*.py" if args.restaged else "open/*/*-*.py"))}
    if unknown := set(args.cases) - every.keys():
        sys.exit("no such case: " + ", ".join(sorted(unknown)))
    with tempfile.TemporaryDirectory() as folder, concurrent.futures.ThreadPoolExecutor(args.jobs) as pool:
        program = f"{folder}/tidecast"
        for built, source in ((program, "./cmd/tidecast"), (program + "-map", "./cmd/tidecast-map")):
            subprocess.run(["go", "build", "-o", built, source], cwd=HERE.parent.parent, check=True)
        usual = [case for case in every if "runs only by name" not in every[case].read_text()]
        chosen = [case for case in args.cases or usual if not args.trials or "trials/" in every[case].read_text()]
        build_releases([every[case] for case in chosen], folder)
        deadline = time.monotonic() + args.seconds
        failed = False
        for case, result in zip(chosen, pool.map(lambda case: run(every[case], program, deadline, args.restaged), chosen)):
            print(case, result, flush=True)
            failed |= not result.startswith(MEANINGS["PASS"]) if args.restaged else result.startswith(UNSTAGED)
    sys.exit(failed)


if __name__ == "__main__":
    main()
