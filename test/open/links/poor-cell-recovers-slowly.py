"""After faults, a cell with poor group frames or none is slow to catch up, and holds back the site."""
import pathlib

from simulated import judge

trials = pathlib.Path(__file__).parent / "trials"
texts = [(trials / f"{seed}.yaml").read_text() for seed in (2305843009308694082, 2305843009308704274, 2305843009308693978, 2305843009308694458)]
judge(*texts, texts[0].replace("seed: 2305843009308694082", "seed: 8"))
