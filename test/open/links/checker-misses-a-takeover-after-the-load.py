"""The checker takes a replaced post for the post, and calls a true list of receipts false."""
import pathlib

from simulated import judge

judge((pathlib.Path(__file__).parent / "trials/2251799821395502.yaml").read_text())
