"""Behind a slow link, a long backlog misses its rate beside readers of the state and of orders."""
import pathlib

from simulated import judge

judge((pathlib.Path(__file__).parent / "trials/1152921504607624043.yaml").read_text())
