"""A tablet returns with 41 s of backlog on two links of 40 packets/s. It takes in too little at first, and gives up its minute."""
import pathlib

from simulated import judge

judge((pathlib.Path(__file__).parent / "930043.yaml").read_text())
