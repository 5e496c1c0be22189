# A thief's post accepts more of one tablet's reports than that keeps in memory.
name: "a-thief-swallows-photos"
seed: 1
duration: 60s
nodes: 6
load:
  - {at: 0s, pps: 2, bytes: [100, 100]}
reports:
  - {at: 12s, every: 1s, until: 18s, bytes: 700000, nodes: [4]}
events:
  - {at: 5s, do: partition, nodes: [0, 1, 2]}
  - {at: 40s, do: crash, nodes: [5]}
  - {at: 41s, do: heal}
links: [[0, 1, 400], [0, 2, 400], [1, 2, 400], [3, 4, 400], [3, 5, 400], [4, 5, 400], [1, 3, 400], [2, 4, 400]]
---
stand_in: true
faults:
- {at: 5.5s, do: revoke, node: 5}
- {at: 6s, do: usurp, node: 5}
