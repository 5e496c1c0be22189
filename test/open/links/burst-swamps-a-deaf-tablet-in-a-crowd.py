"""After a burst, the one tablet of a crowd that hears no group frames lacks over 5 s of the cut."""
import pathlib

from simulated import judge

judge((pathlib.Path(__file__).parent / "trials/2305843009222523962.yaml").read_text())
