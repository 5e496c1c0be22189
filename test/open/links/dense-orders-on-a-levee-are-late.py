"""The last quarter of a levee of 200 returns under 21 orders a second, and is not current in a minute."""
import pathlib

from simulated import judge

judge((pathlib.Path(__file__).parent / "trials/dense-orders-on-a-levee.yaml").read_text())
