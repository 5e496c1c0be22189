name: "fenced-side-has-two-disks"
seed: 1
duration: 35s
nodes: 7
load:
  - {at: 0s, pps: 30, bytes: [1024, 1024]}
events:
  - {at: 4s, do: crash, nodes: [3]}
  - {at: 6s, do: partition, nodes: [4, 5, 6]}
  - {at: 16s, do: promote, spare: 6}
  - {at: 25s, do: heal}
  - {at: 26s, do: partition, nodes: [0, 3]}
  - {at: 32s, do: restart, nodes: [3], disk: kept}
links: [[0, 1, 400], [0, 2, 400], [0, 3, 400], [1, 2, 400], [2, 4, 40], [4, 5, 400], [5, 6, 400], [4, 6, 400]]
---
stand_in: true
