# The post loses a file that both tablets are about to shed. It fails if they shed on a claim, with no proof.
name: "post-loses-a-file-unawares"
seed: 1
duration: 40s
nodes: 3
load: [{at: 0s, pps: 100, bytes: [1024, 1024]}, {at: 2.5s, pps: 0}, {at: 20s, pps: 50, bytes: [1024, 1024]}]
links: [[0, 1, 400], [0, 2, 400], [1, 2, 400]]
---
stand_in: true
segment_packets: 128
quotas: {1: 2, 2: 2}
faults:
- {at: 12s, do: cut_file, node: 0, places: [0]}
