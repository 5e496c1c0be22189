# The post signed that it lacked packets which its disk had only failed to read.
name: "campaign-4611686018434487957"
seed: 7100053
duration: 31.169s
nodes: 6
radio: {max_links: 4, latency: 2ms, jitter: 2ms, loss: 0.05, byte_share: 0, connect_time: 500ms, rate_by_range: [[300, 400], [1500, 40]],
  loss_burst: 1, signal: true, signal_noise: 0, scan_loss: 0, clock_drift: 0}
disk: {sync_time: 1ms, capacity_mb: 0}
load:
  - {at: 0s, pps: 2, bytes: [1024, 1024]}
  - {at: 4.4499s, pps: 300, bytes: [1024, 1024]}
events:
  - {at: 1.989375s, do: power_loss, nodes: [0]}
  - {at: 4.296975s, do: power_loss, nodes: [2]}
  - {at: 7.9575s, do: restart, nodes: [0], disk: kept}
  - {at: 14.89385s, do: restart, nodes: [5], disk: empty}
  - {at: 17.1879s, do: restart, nodes: [2], disk: kept}
  - {at: 24.9563s, do: heal}
links: [[0, 4, 312], [3, 4, 400], [1, 3, 40], [1, 2, 400], [2, 5, 400], [1, 4, 400], [0, 5, 166], [0, 2, 400], [2, 4, 255], [1, 5, 400], [3, 5, 360], [0, 3, 40]]
---
stand_in: false
segment_packets: 128
quotas: {0: 2, 1: 2, 2: 2, 3: 2, 4: 2, 5: 2}
faults:
- {at: 17.1879s, until: 17.4541s, do: latest_reader, node: 2}
- {at: 7.9575s, do: latest_reader, node: 0}
- {at: 14.89385s, until: 24.9553s, do: failing_reads, node: 0, every: 1}
