# A queued report's file is deleted while its tablet is cut off, and the tablet restarts.
name: "deleted-report"
seed: 1
duration: 16s
nodes: 4
load:
  - {at: 0s, pps: 5, bytes: [100, 100]}
reports:
  - {at: 0s, every: 2s, until: 16s, bytes: 60, nodes: [3]}
events:
  - {at: 2s, do: partition, nodes: [3]}
  - {at: 9s, do: crash, nodes: [3]}
  - {at: 10s, do: restart, nodes: [3], disk: kept}
  - {at: 11s, do: heal}
links: [[0, 1, 400], [0, 2, 400], [1, 2, 400], [2, 3, 400]]
---
stand_in: true
faults:
- {at: 8s, do: cut_file, node: 3, free: 0, places: [1.65]}
