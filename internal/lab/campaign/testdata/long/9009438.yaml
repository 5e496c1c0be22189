# A neighbour shed a current tablet's next block, which was then left to spare frames.
name: "campaign-9009438"
seed: 9009438
duration: 1m49.7226s
nodes: 4
radio: {max_links: 4, latency: 2ms, jitter: 0s, loss: 0.01, byte_share: 0, connect_time: 500ms, rate_by_range: [[300, 400], [1500, 40]],
  loss_burst: 1, signal: true, signal_noise: 0, scan_loss: 0, clock_drift: 0}
disk: {sync_time: 5ms, capacity_mb: 0}
load:
  - {at: 0s, pps: max, bytes: [1024, 1024]}
  - {at: 9.1215s, pps: max, bytes: [1024, 1024]}
events:
  - {at: 1.2682s, do: crash, nodes: [3]}
  - {at: 1.6346s, do: restart, nodes: [3], disk: empty}
  - {at: 4.2912s, do: power_loss, nodes: [0]}
  - {at: 4.2912s, do: power_loss, nodes: [1]}
  - {at: 4.2912s, do: power_loss, nodes: [2]}
  - {at: 4.2912s, do: power_loss, nodes: [3]}
  - {at: 4.2936s, do: restart, nodes: [0], disk: kept}
  - {at: 4.3212s, do: restart, nodes: [1], disk: kept}
  - {at: 4.3212s, do: restart, nodes: [2], disk: kept}
  - {at: 4.3212s, do: restart, nodes: [3], disk: kept}
  - {at: 4.5936s, do: power_loss, nodes: [0]}
  - {at: 4.5936s, do: power_loss, nodes: [1]}
  - {at: 4.5936s, do: power_loss, nodes: [2]}
  - {at: 4.5936s, do: power_loss, nodes: [3]}
  - {at: 7.1997s, do: power_loss, nodes: [1]}
  - {at: 7.7505s, do: restart, nodes: [1], disk: kept}
  - {at: 8.5073s, do: restart, nodes: [2], disk: kept}
  - {at: 10.1701s, do: partition, nodes: [3, 2, 1]}
  - {at: 10.2881s, do: restart, nodes: [0], disk: kept}
  - {at: 10.2881s, do: restart, nodes: [3], disk: kept}
  - {at: 12.307975s, do: promote, spare: 3}
  - {at: 13.7655s, do: partition, nodes: [0, 1, 2]}
  - {at: 13.829s, do: restart, nodes: [1], disk: empty}
  - {at: 14.527s, do: promote, spare: 0}
  - {at: 15.6525s, do: partition, nodes: [2, 1, 3]}
  - {at: 15.675s, do: link, a: 0, b: 1, pps: 247, loss: 0.7}
  - {at: 16.191525s, do: promote, spare: 2}
  - {at: 18.7216s, do: link, a: 0, b: 1, pps: 400, loss: 0.01}
  - {at: 18.7216s, do: heal}
  - {at: 18.7226s, do: heal}
  - {at: 24.7226s, do: promote}
links: [[1, 3, 400], [2, 3, 40], [0, 1, 40], [1, 2, 393]]
---
stand_in: true
segment_packets: 128
quotas: {0: 2, 1: 6, 2: 6, 3: 2}
faults:
- {at: 17.4793s, until: 17.9167s, do: failing_syncs, node: 0, every: 2}
- {at: 2.8227s, until: 8.7932s, do: one_way, node: 1}
