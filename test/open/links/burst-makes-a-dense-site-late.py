"""After a burst, updates take over 5 s from the post to six well linked nodes."""
import pathlib

from simulated import judge

judge((pathlib.Path(__file__).parent / "trials/694.yaml").read_text())
