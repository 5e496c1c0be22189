# The audit's faults never met a takeover, and the recorded check cut no power
- State: fixed
- Kind: promise
- Case: N161, N162, N167, part of N129, part of N165, part of N168
- Found by: a reader (a model) of the checks at 89f110f
- Test: `test/open/run.py` with `--trials`, the audit's `quick` and `quick-takeover`, and the recorded check from seed 1001

All stories but two ran with `--no-takeover`, since the story said where to publish. The publishers now follow whichever node accepts, except while a story stages two posts. A recovered mark is excused only once a node has really taken over.
Eight of the twelve stories were run so, on one seed, and passed. `long-branch`, `links`, `light-absence` and `takeover` were not.

The recorded check puts its logs on the audit's disks for new seeds, so that the old seeds draw what they did.

CI races every test of the MQTT bridge, though on a third of their seeds. It runs a takeover and the open bugs' trials, and fails where it has no FUSE or namespaces. A script that crashed used to count as showing its bug, since both exit with 1.

**Cost.** None to the product, and about two minutes of one core in CI.
