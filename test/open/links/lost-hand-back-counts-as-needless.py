"""The first post dies as it takes its role back. Another spare takes over, and the checker calls that needless."""
import pathlib
import sys

from simulated import simulate

runs = [simulate((pathlib.Path(__file__).parent / f"trials/{seed}.yaml").read_text()) for seed in (95010121, 95011801)]
shows, failed = sum("though the post could have accepted" in run.stdout for run in runs), any(run.returncode for run in runs)
print("FAIL:" if shows else "ERROR:" if failed else "PASS:", f"{shows} of {len(runs)} trials have a needless takeover")
sys.exit(1 if shows else 2 if failed else 0)
