"""A tablet with no link saves an acknowledgement, crashes, and comes back on a dead disk. The checker wants the post to list it."""
import pathlib

from simulated import judge

judge((pathlib.Path(__file__).parent / "trials/9910332.yaml").read_text())
