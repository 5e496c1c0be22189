"""A post is promoted behind a slow link, and nothing is published until it has fetched the log."""
import pathlib

from simulated import judge

judge((pathlib.Path(__file__).parent / "trials/288230376159812712.yaml").read_text())
