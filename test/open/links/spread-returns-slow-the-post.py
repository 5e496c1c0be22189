"""A quarter of a valley of 200 returns over a minute. Some gain too little, and the post slows though the load fits.
It takes five minutes of processor time, so it runs only by name."""
import pathlib
import subprocess
import sys

from simulated import judge

sites = pathlib.Path(__file__).resolve().parents[3] / "tools/returns/sites.py"
judge(subprocess.check_output([sys.executable, sites, "spread-shift", "1002", "200"], text=True))
