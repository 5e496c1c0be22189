"""A tablet in a crew's reach has no word of its urgent report after 5 s."""
import pathlib

from simulated import judge

judge((pathlib.Path(__file__).parent / "trials/2305843009221405354.yaml").read_text())
