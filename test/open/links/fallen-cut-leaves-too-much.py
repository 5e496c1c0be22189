"""A far cut falls from 690 to 39 packets/s. What was on its way needs nearly the whole minute, and the post then adds to it."""
import pathlib

from simulated import judge

judge((pathlib.Path(__file__).parent / "cut-falls-on-a-long-ladder.yaml").read_text())
