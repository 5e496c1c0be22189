"""A minute after a promotion, three tablets behind links of 40 packets/s still lack 7.8 s of the cut."""
import pathlib

from simulated import judge

judge((pathlib.Path(__file__).parent / "trials/31000155.yaml").read_text())
