"""On the seventh release, a tablet of this trial lacked 5.5 s of the cut."""
import pathlib

from simulated import judge

judge((pathlib.Path(__file__).parent / "trials/2305843009221405090.yaml").read_text())
