# The checker wanted a photo that was offered in a window's last 70 ms within that window.
name: "campaign-51640"
seed: 51640
duration: 1m44.0369s
nodes: 15
radio: {max_links: 4, latency: 2ms, jitter: 2ms, loss: 0.01, byte_share: 0, connect_time: 500ms, rate_by_range: [[300, 400], [1500, 40]],
  loss_burst: 1, signal: true, signal_noise: 0, scan_loss: 0, clock_drift: 0}
disk: {sync_time: 50ms, capacity_mb: 0}
load:
  - {at: 0s, pps: 30, feed: "generated-mixed"}
events:
  - {at: 3.915025s, do: power_loss, nodes: [9]}
  - {at: 4.0733s, do: partition, nodes: [11]}
  - {at: 4.5334s, do: heal}
  - {at: 13.6033s, do: churn, for: 1.5537s, share: 0.2}
  - {at: 15.6601s, do: restart, nodes: [9], disk: kept}
  - {at: 19.0369s, do: heal}
links: [[8, 14, 40], [8, 11, 234], [3, 8, 40], [3, 4, 400], [2, 4, 204], [3, 6, 40], [2, 10, 171], [1, 8, 400], [6, 7, 40], [0, 14, 400], [3, 12, 353], [5, 11, 400], [13, 14, 40], [9, 11, 40], [12, 13, 141], [2, 14, 182], [2, 5, 40], [10, 11, 40], [1, 4, 400], [5, 13, 326], [5, 9, 131]]
---
stand_in: true
urgent_every: 50
faults:
- {at: 13.4309s, until: 19.0359s, do: frozen_reader, node: 4}
- {at: 10.0424s, do: latest_reader, node: 6}
- {at: 1.2246s, until: 1.5164s, do: failing_syncs, node: 0, every: 1}
- {at: 15.6601s, until: 15.927s, do: latest_reader, node: 9}
