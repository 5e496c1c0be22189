# A link had fallen to 40, counted as shared, and crept back to claiming its old rate.
name: "campaign-5000342"
seed: 20
duration: 1m48.9486s
nodes: 5
radio: {max_links: 4, latency: 2ms, jitter: 20ms, loss: 0.05, byte_share: 0, connect_time: 50ms, rate_by_range: [[300, 400], [1500, 40]],
  loss_burst: 3, signal: true, signal_noise: 0, scan_loss: 0, clock_drift: 0}
disk: {sync_time: 5ms, capacity_mb: 0}
load:
  - {at: 0s, pps: 76, bytes: [1024, 1024]}
  - {at: 6.19s, pps: 19, bytes: [1024, 1024]}
  - {at: 19.39s, pps: 19, bytes: [1024, 1024]}
  - {at: 55.705s, pps: 19, bytes: [1024, 1024]}
  - {at: 1m21.076s, pps: 76, bytes: [1024, 1024]}
  - {at: 1m41.941s, pps: 19, bytes: [1024, 1024]}
events:
  - {at: 6.4709s, do: link, a: 1, b: 3, pps: 381, loss: 0.3}
  - {at: 9.9156s, do: link, a: 1, b: 3, pps: 40, loss: 0.05}
  - {at: 23.9486s, do: heal}
  - {at: 23.9486s, do: power_loss, nodes: [4]}
links: [[0, 3, 200], [3, 4, 200], [1, 3, 200], [1, 2, 200]]
---
stand_in: true
urgent_every: 50
