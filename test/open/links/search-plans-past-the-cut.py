"""Far sites under storms, a fall of the cut or fades, where the governor's search plans past the cut."""
import pathlib

from simulated import judge

SITES = ("storms-over-far-bridges", "cut-falls-on-a-long-ladder", "three-ways-that-fade")
judge(*((pathlib.Path(__file__).parent / f"trials/{name}.yaml").read_text() for name in SITES))
