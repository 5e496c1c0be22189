# The post fails to read what it alone has, just as a late tablet asks for it. It fails if the post does not try again.
name: "post-fails-to-read-its-only-copy"
seed: 1
duration: 90s
nodes: 4
load: [{at: 0s, pps: 100, bytes: [1024, 1024]}, {at: 25s, pps: 0}]
events: [{at: 1s, do: crash, nodes: [3]}, {at: 12s, do: restart, nodes: [3]}]
links: [[0, 1, 400], [0, 2, 400], [1, 2, 400], [0, 3, 400]]
---
stand_in: true
segment_packets: 128
quotas: {1: 2, 2: 2}
faults:
- {at: 11s, until: 18s, do: failing_reads, node: 0}
