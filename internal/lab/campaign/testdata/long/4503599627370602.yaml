# A healthy tablet that returned among starved ones kept losing its links to them, and to current tablets' bids.
name: "campaign-4503599627370602"
seed: 4503599627370602
duration: 1m46.3326s
nodes: 20
radio: {max_links: 4, latency: 2ms, jitter: 2ms, loss: 0, byte_share: 0, connect_time: 500ms, rate_by_range: [[300, 100], [900, 40]],
  loss_burst: 1, signal: true, signal_noise: 0, scan_loss: 0, clock_drift: 0}
disk: {sync_time: 50ms, capacity_mb: 0}
load:
  - {at: 0s, pps: 149, bytes: [1024, 1024], subjects: 3, removals: 0.5, expires: 0s, stamps: 5}
reports:
  - {at: 0s, every: 3s, until: 40s, bytes: 2500, urgent: true, subject: "position", nodes: [14, 7, 11]}
  - {at: 0s, every: 2s, until: 40s, bytes: 60, urgent: false, subject: "position"}
  - {at: 0s, every: 3s, until: 40s, bytes: 2500, urgent: true, subject: "position", nodes: [9]}
  - {at: 0s, every: 2s, until: 40s, bytes: 60, urgent: false, subject: "position"}
events:
  - {at: 4.1564s, do: power_loss, nodes: [14]}
  - {at: 12.6247s, do: restart, nodes: [14], disk: kept}
  - {at: 21.3326s, do: power_loss, nodes: [0]}
spares: [1]
positions: [[25, 60], [42, 90], [49, 109], [51, 22], [55, 146], [63, 39], [74, 17], [74, 85], [85, 6], [85, 131], [89, 23], [93, 4], [97, 36], [98, 56], [107, 89], [120, 83], [121, 25], [132, 89], [145, 51], [147, 104]]
---
stand_in: true
urgent_every: 50
retry_reports: 3
faults:
- {at: 11.5432s, until: 1m46.3326s, do: starved, node: 15, free: 0.38, by: 381.9ms}
- {at: 11.5432s, until: 1m46.3326s, do: starved, node: 16, free: 0.38, by: 381.9ms}
- {at: 11.5432s, until: 1m46.3326s, do: starved, node: 17, free: 0.38, by: 381.9ms}
- {at: 11.5432s, until: 1m46.3326s, do: starved, node: 18, free: 0.38, by: 381.9ms}
- {at: 11.5432s, until: 1m46.3326s, do: starved, node: 19, free: 0.38, by: 381.9ms}
