"""Under full load, an emptied tablet behind a link of 40 packets/s lacks minutes of the cut."""
import pathlib

from simulated import judge

judge((pathlib.Path(__file__).parent / "trials/45001891.yaml").read_text())
