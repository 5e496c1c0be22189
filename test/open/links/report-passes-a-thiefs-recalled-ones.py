"""A crew's report is published, with no mark, before earlier ones that a thief had accepted."""
import pathlib

from simulated import judge

judge((pathlib.Path(__file__).parent / "trials/77154.yaml").read_text())
