# Whole blocks were ordered along a way that the stream filled.
name: "campaign-9008007"
seed: 9008007
duration: 1m36.0452s
nodes: 8
radio: {max_links: 4, latency: 2ms, jitter: 2ms, loss: 0.05, byte_share: 0, connect_time: 500ms, rate_by_range: [[300, 400], [1500, 40]],
  loss_burst: 1, signal: true, signal_noise: 0, scan_loss: 0, clock_drift: 0}
disk: {sync_time: 50ms, capacity_mb: 0}
load:
  - {at: 0s, pps: 69, bytes: [1, 3000]}
  - {at: 5.9856s, pps: 800, feed: "generated-mixed"}
events:
  - {at: 1.7536s, do: partition, nodes: [2]}
  - {at: 2.1776s, do: heal}
  - {at: 4.514s, do: link, a: 1, b: 2, pps: 400, loss: 0}
  - {at: 8.0935s, do: link, a: 1, b: 2, pps: 54, loss: 0.05}
  - {at: 9.0717s, do: crash, nodes: [4]}
  - {at: 11.0442s, do: restart, nodes: [4], disk: empty}
  - {at: 11.0452s, do: heal}
links: [[5, 7, 400], [3, 7, 40], [6, 7, 40], [3, 4, 400], [0, 6, 40], [0, 1, 146], [0, 2, 40], [1, 2, 400], [3, 6, 40], [1, 6, 400], [2, 7, 400]]
---
stand_in: true
urgent_every: 3
segment_packets: 128
quotas: {0: 2, 1: 3, 2: 2, 4: 2, 6: 2, 7: 2}
faults:
- {at: 3.2785s, until: 11.0442s, do: crowded_disk, node: 2, free: 0.08}
