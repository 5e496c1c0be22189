# The fetcher kept the end of a block for good, when the scheduler brought its start.
name: "campaign-91000931"
seed: 91000931
duration: 42.2357s
nodes: 7
radio: {max_links: 4, latency: 0s, jitter: 2ms, loss: 0, byte_share: 0, connect_time: 500ms, rate_by_range: [[300, 400], [1500, 40]],
  loss_burst: 1, signal: true, signal_noise: 0, scan_loss: 0, clock_drift: 0}
disk: {sync_time: 20ms, capacity_mb: 0}
load:
  - {at: 0s, pps: 1, bytes: [1048576, 1048576], subjects: 150, removals: 0.5, expires: 8s}
  - {at: 13.4426s, pps: 2, bytes: [100, 3000]}
events:
  - {at: 5.427s, do: partition, nodes: [0, 1, 2]}
  - {at: 11.5844s, do: power_loss, nodes: [1]}
  - {at: 12.1077s, do: power_loss, nodes: [0]}
  - {at: 12.5016s, do: power_loss, nodes: [2]}
  - {at: 13.4426s, do: promote, spare: 3}
  - {at: 14.738s, do: heal}
  - {at: 15.5658s, do: crash, nodes: [3]}
  - {at: 15.7061s, do: restart, nodes: [3], disk: kept}
  - {at: 22.3689s, do: restart, nodes: [1], disk: kept}
  - {at: 29.7415s, do: restart, nodes: [0], disk: kept}
  - {at: 36.7063s, do: restart, nodes: [2], disk: kept}
  - {at: 36.7063s, do: heal}
links: [[0, 1, 400], [0, 2, 400], [1, 2, 400], [3, 4, 400], [3, 5, 400], [4, 5, 400], [5, 6, 400], [0, 6, 400], [1, 3, 400], [2, 4, 400]]
---
stand_in: false
urgent_every: 2
faults:
- {at: 17.4426s, do: retry_old, node: 0}
- {at: 21.4426s, do: retry_old, node: 0}
- {at: 18.738s, do: retry_old, node: 0}
- {at: 22.738s, do: retry_old, node: 0}
- {at: 40.7063s, do: retry_old, node: 0}
