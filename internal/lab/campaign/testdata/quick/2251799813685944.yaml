# A bridge with a loop behind it was given a quota, and sent mixtures that needed repairs.
name: "campaign-2251799813685944"
seed: 2251799813685944
duration: 1m41.4059s
nodes: 8
radio: {max_links: 4, latency: 2ms, jitter: 0s, loss: 0.05, byte_share: 0, connect_time: 500ms, rate_by_range: [[300, 400], [1500, 40]],
  loss_burst: 10, signal: true, signal_noise: 0, scan_loss: 0, clock_drift: 0}
disk: {sync_time: 1ms, capacity_mb: 0}
load:
  - {at: 0s, pps: 10, bytes: [1024, 1024]}
  - {at: 16.4059s, pps: 60, bytes: [1024, 1024]}
events:
  - {at: 12.3475s, do: power_loss, nodes: [0, 1]}
  - {at: 12.5587s, do: restart, nodes: [0, 1], disk: kept}
  - {at: 14.6833s, do: pause, nodes: [0, 2, 3, 6]}
  - {at: 15.2069s, do: crash, nodes: [7]}
  - {at: 15.2716s, do: restart, nodes: [7], disk: kept}
  - {at: 16.4049s, do: resume, nodes: [0, 2, 3, 6]}
  - {at: 16.4059s, do: heal}
spares: [1]
observers: [2, 7]
links: [[1, 2, 40], [0, 2, 40], [1, 5, 40], [0, 4, 400], [3, 5, 400], [4, 6, 400], [3, 7, 40], [1, 7, 80]]
---
stand_in: true
faults:
- {at: 8.7511s, until: 9.251s, do: frozen_reader, node: 2}
- {at: 1.8891s, do: dead_disk, node: 3}
- {at: 2.883s, until: 13.4093s, do: failing_opens, node: 0, every: 10}
- {at: 20.4059s, do: retry_old, node: 0}
- {at: 24.4059s, do: retry_old, node: 0}
