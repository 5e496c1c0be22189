"""A minute after a promotion, three tablets behind links of 40 packets/s still lack 7.8 s of the cut."""
import pathlib

from simulated import judge

judge(*((pathlib.Path(__file__).parent / f"trials/{seed}.yaml").read_text() for seed in [31000155, 43011681, 45001891]))
