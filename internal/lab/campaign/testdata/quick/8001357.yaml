# A post lost power before it had saved the mark of an accepted update, and was then alone.
name: "campaign-8001357"
seed: 8001357
duration: 1m33.7379s
nodes: 6
radio: {max_links: 4, latency: 2ms, jitter: 0s, loss: 0.05, byte_share: 0, connect_time: 500ms, rate_by_range: [[300, 400], [1500, 40]],
  loss_burst: 1, signal: true, signal_noise: 0, scan_loss: 0, clock_drift: 0}
disk: {sync_time: 5ms, capacity_mb: 0}
load:
  - {at: 0s, pps: 2, feed: "generated-mixed"}
events:
  - {at: 3.6452s, do: power_loss, nodes: [0]}
  - {at: 6.1538s, do: power_loss, nodes: [0]}
  - {at: 7.5674s, do: restart, nodes: [0], disk: kept}
  - {at: 7.5825s, do: corrupt, nodes: [2]}
  - {at: 7.7473s, do: restart, nodes: [0], disk: kept}
  - {at: 8.7349s, do: crash, nodes: [1]}
  - {at: 8.7359s, do: restart, nodes: [1], disk: kept}
  - {at: 8.7359s, do: crash, nodes: [1]}
  - {at: 8.7369s, do: restart, nodes: [1], disk: kept}
  - {at: 8.7379s, do: heal}
  - {at: 8.7379s, do: power_loss, nodes: [1]}
links: [[0, 1, 80], [1, 3, 80], [3, 5, 80], [1, 2, 80], [1, 4, 80]]
---
stand_in: false
faults:
- {at: 3.3102s, until: 3.6797s, do: frozen_reader, node: 0}
- {at: 7.5387s, until: 8.7349s, do: one_way, node: 2, peer: 1}
- {at: 5.1293s, until: 5.3383s, do: one_way, node: 5, peer: 3}
- {at: 2.11s, until: 8.7349s, do: frozen_reader, node: 3}
- {at: 3.4667s, do: export, node: 3, stick: 1}
- {at: 8.7349s, do: import, node: 1, stick: 1}
- {at: 8.7359s, do: import, node: 1, stick: 1}
