"""A crew that returns behind two links gains less than they carry, and the site misses its rate."""
import pathlib

from simulated import judge

judge((pathlib.Path(__file__).parent / "trials/crew-with-two-ways-in.yaml").read_text())
