"""A tablet's reports change order after a branch."""
import pathlib

from simulated import judge

judge((pathlib.Path(__file__).parent / "trials/100005378.yaml").read_text())
