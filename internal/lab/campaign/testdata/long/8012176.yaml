# The checker wanted a photo that was offered in a window's last second.
name: "campaign-8012176"
seed: 8012176
duration: 1m42.0974s
nodes: 5
radio: {max_links: 4, latency: 0s, jitter: 2ms, loss: 0.01, byte_share: 0, connect_time: 500ms, rate_by_range: [[300, 400], [1500, 40]],
  loss_burst: 1, signal: true, signal_noise: 0, scan_loss: 0, clock_drift: 0}
disk: {sync_time: 5ms, capacity_mb: 0}
load:
  - {at: 0s, pps: 3, bytes: [2000, 20000]}
  - {at: 8.3863s, pps: 30, feed: "generated-mixed"}
events:
  - {at: 3.253s, do: link, a: 1, b: 3, pps: 289, loss: 0.3}
  - {at: 4.011s, do: link, a: 0, b: 2, pps: 40, loss: 0.3}
  - {at: 9.9876s, do: power_loss, nodes: [0]}
  - {at: 9.9876s, do: power_loss, nodes: [1]}
  - {at: 9.9876s, do: power_loss, nodes: [2]}
  - {at: 9.9876s, do: power_loss, nodes: [3]}
  - {at: 9.9876s, do: power_loss, nodes: [4]}
  - {at: 10.7244s, do: restart, nodes: [1], disk: kept}
  - {at: 11.0317s, do: link, a: 0, b: 2, pps: 400, loss: 0.01}
  - {at: 12.4117s, do: restart, nodes: [2], disk: kept}
  - {at: 12.4954s, do: restart, nodes: [3], disk: kept}
  - {at: 13.0283s, do: link, a: 1, b: 3, pps: 322, loss: 0.01}
  - {at: 16.7513s, do: restart, nodes: [0], disk: kept}
  - {at: 16.7513s, do: restart, nodes: [4], disk: kept}
  - {at: 17.0974s, do: heal}
links: [[1, 3, 400], [3, 4, 40], [0, 4, 400], [0, 2, 400]]
---
stand_in: true
faults:
- {at: 13.3294s, until: 13.7314s, do: frozen_reader, node: 3}
