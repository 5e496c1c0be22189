# The same as 8012176.
name: "campaign-9001762"
seed: 9001762
duration: 1m33.3399s
nodes: 8
radio: {max_links: 4, latency: 2ms, jitter: 20ms, loss: 0.01, byte_share: 0, connect_time: 50ms, rate_by_range: [[300, 400], [1500, 40]],
  loss_burst: 1, signal: true, signal_noise: 0, scan_loss: 0, clock_drift: 0}
disk: {sync_time: 50ms, capacity_mb: 0}
load:
  - {at: 0s, pps: 30, feed: "generated-mixed"}
events:
  - {at: 1.2449s, do: churn, for: 367ms, share: 0.05}
  - {at: 8.3399s, do: heal}
  - {at: 8.3399s, do: crash, nodes: [2]}
links: [[2, 7, 40], [6, 7, 400], [1, 6, 400], [1, 5, 40], [0, 5, 281], [0, 4, 400], [3, 4, 400], [4, 6, 40], [3, 7, 40], [1, 7, 400], [3, 5, 400]]
---
stand_in: false
faults:
- {at: 3.4544s, until: 6.2472s, do: crowded_disk, node: 1, free: 0.2}
