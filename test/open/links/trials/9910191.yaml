name: "campaign-9910191"
seed: 9910191
duration: 2m1.489s
nodes: 8
radio: {max_links: 4, latency: 2ms, jitter: 20ms, loss: 0.05, byte_share: 0, connect_time: 500ms, rate_by_range: [[300, 400], [1500, 40]],
  loss_burst: 1, signal: true, signal_noise: 0, scan_loss: 0, clock_drift: 0}
disk: {sync_time: 50ms, capacity_mb: 0}
load:
  - {at: 0s, pps: 30, bytes: [1024, 1024]}
events:
  - {at: 5.4059s, do: link, a: 0, b: 1, pps: 0}
  - {at: 5.4059s, do: link, a: 0, b: 2, pps: 0}
  - {at: 5.4059s, do: link, a: 0, b: 6, pps: 0}
  - {at: 5.4059s, do: link, a: 0, b: 3, pps: 400}
  - {at: 5.6327s, do: link, a: 0, b: 1, pps: 40}
  - {at: 5.6327s, do: link, a: 0, b: 2, pps: 400}
  - {at: 5.6327s, do: link, a: 0, b: 6, pps: 40}
  - {at: 11.7759s, do: partition, nodes: [2, 3, 5]}
  - {at: 36.488s, do: heal}
  - {at: 36.489s, do: heal}
spares: [1, 3, 6]
links: [[2, 7, 400], [2, 5, 400], [3, 7, 400], [3, 6, 40], [0, 2, 400], [4, 7, 400], [0, 1, 249], [0, 6, 40], [0, 5, 400], [1, 7, 400], [3, 5, 124], [1, 2, 40], [4, 5, 400], [3, 4, 40], [1, 4, 400]]
---
stand_in: true
faults:
- {at: 40.488s, do: retry_old, node: 0}
- {at: 44.488s, do: retry_old, node: 0}
- {at: 40.489s, do: retry_old, node: 0}
- {at: 44.489s, do: retry_old, node: 0}
