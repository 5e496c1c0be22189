#!/usr/bin/env python3
"""Records what clients send and get back while real nodes fail under load, and checks the record against the promises.

It needs root, FUSE, iproute2 and nftables, since each trial has namespaces of its own. docs/laboratory/record.md describes it.
"""
import argparse
import concurrent.futures
import pathlib
import subprocess
import sys
import tempfile

HERE = pathlib.Path(__file__).resolve().parent


def trial(program: pathlib.Path, seed: int, out: pathlib.Path) -> bool:
    folder = out / str(seed)
    folder.mkdir(parents=True, exist_ok=True)
    with open(folder / "diary.txt", "w") as diary:
        command: list[str | pathlib.Path] = [sys.executable, "-B", HERE / "trial.py", program, str(seed), folder, out / "disks"]
        code = subprocess.run(command, stdout=diary, stderr=diary).returncode
    story, _, last = (folder / "diary.txt").read_text().strip().rpartition("\n")
    evidence = [line[:600] for line in story.splitlines() if code and ": kept " not in line]
    print(*evidence, f"seed {seed}: {last if code in (0, 1, 2) else 'ERROR: it ran out of time'}", sep="\n", flush=True)
    return code == 0


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("seeds", nargs="*", type=int, default=[*range(1, 9), *range(1001, 1009)])
    parser.add_argument("--jobs", type=int, default=8, help="how many trials run at once")
    parser.add_argument("--program", type=pathlib.Path, help="check this program, in place of a fresh build")
    parser.add_argument("--out", type=pathlib.Path, help="the folder for each trial's diary, record and logs")
    args = parser.parse_args()
    out = (args.out or pathlib.Path(tempfile.mkdtemp(prefix="record"))).resolve()
    program = (args.program or out / "tidecast").resolve()
    if not args.program:
        subprocess.run(["go", "build", "-o", program, "./cmd/tidecast"], cwd=HERE.parent.parent, check=True)
    subprocess.run(["go", "build", "-o", out / "disks", "./disks"], cwd=HERE, check=True)
    with concurrent.futures.ThreadPoolExecutor(args.jobs) as pool:
        passed = list(pool.map(lambda seed: trial(program, seed, out), args.seeds))
    print(f"{sum(passed)} of {len(passed)} pass. The records are in {out}")
    return int(not all(passed))


if __name__ == "__main__":
    sys.exit(main())
