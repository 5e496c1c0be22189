# An emptied tablet took its backlog for long until it had found its reader's place, and the post made it so.
name: "campaign-4611686018472389795"
seed: 45001891
duration: 1m51.165s
nodes: 4
radio: {max_links: 4, latency: 0s, jitter: 2ms, loss: 0.01, byte_share: 0, connect_time: 500ms, rate_by_range: [[300, 400], [1500, 40]],
  loss_burst: 1, signal: true, signal_noise: 0, scan_loss: 0, clock_drift: 0}
disk: {sync_time: 5ms, capacity_mb: 0}
load:
  - {at: 0s, pps: max, bytes: [1024, 1024]}
events:
  - {at: 1.8387s, do: churn, for: 5.3282s, share: 0.5}
  - {at: 16.8231s, do: crash, nodes: [1]}
  - {at: 19.2226s, do: power_loss, nodes: [0]}
  - {at: 19.2226s, do: power_loss, nodes: [1]}
  - {at: 19.2226s, do: power_loss, nodes: [2]}
  - {at: 19.2226s, do: power_loss, nodes: [3]}
  - {at: 21.1519s, do: restart, nodes: [1], disk: empty}
  - {at: 23.0054s, do: corrupt, nodes: [0]}
  - {at: 23.4002s, do: link, a: 0, b: 1, pps: 40, loss: 0}
  - {at: 23.7569s, do: restart, nodes: [0], disk: kept}
  - {at: 24.0171s, do: restart, nodes: [1], disk: kept}
  - {at: 25.1982s, do: link, a: 0, b: 1, pps: 40, loss: 0.01}
  - {at: 25.6551s, do: restart, nodes: [2], disk: kept}
  - {at: 25.6551s, do: restart, nodes: [3], disk: kept}
  - {at: 26.165s, do: heal}
links: [[0, 1, 400], [0, 2, 400], [0, 3, 400]]
---
stand_in: false
faults:
- {at: 23.0649s, do: cut_file, node: 1, free: 0.07953141456242696, places: [0.7215948233625515]}
