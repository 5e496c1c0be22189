"""With subjects, small disks and a damaged post, a site gets 81% of its cut."""
import pathlib

from simulated import judge

trials = pathlib.Path(__file__).parent / "trials"
judge(*((trials / f"{seed}.yaml").read_text() for seed in (4611686018527392676, 4611686018436525067, 4611686018519389644)))
