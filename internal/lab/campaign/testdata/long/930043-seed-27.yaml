# Both links of a tablet that was catching up sent it the same packets, which they had earned under a light load.
seed: 27
duration: 1m46.5717s
nodes: 4
radio: {max_links: 4, latency: 0s, jitter: 2ms, loss: 0, byte_share: 0, connect_time: 50ms, rate_by_range: [[300, 400], [1500, 40]],
  loss_burst: 10, signal: true, signal_noise: 0, scan_loss: 0, clock_drift: 0}
disk: {sync_time: 5ms, capacity_mb: 0}
load:
  - {at: 0s, pps: 144, bytes: [1000, 1050]}
  - {at: 7.478s, pps: 6516, bytes: [1000, 1050]}
  - {at: 7.728s, pps: 144, bytes: [1000, 1050]}
  - {at: 28.854s, pps: 2856, bytes: [1000, 1050]}
  - {at: 29.104s, pps: 144, bytes: [1000, 1050]}
  - {at: 1m9.082s, pps: 4885, bytes: [1000, 1050]}
  - {at: 1m9.332s, pps: 144, bytes: [1000, 1050]}
  - {at: 1m36.885s, pps: 6256, bytes: [1000, 1050]}
  - {at: 1m37.135s, pps: 144, bytes: [1000, 1050]}
events:
  - {at: 3.1175s, do: snapshot, nodes: [3]}
  - {at: 7.5823s, do: link, a: 2, b: 3, pps: 400, loss: 0.3}
  - {at: 8.1335s, do: power_loss, nodes: [3]}
  - {at: 14.7086s, do: corrupt, nodes: [3]}
  - {at: 14.7123s, do: power_loss, nodes: [0, 1]}
  - {at: 14.8065s, do: corrupt, nodes: [3]}
  - {at: 15.0608s, do: partition, nodes: [0]}
  - {at: 16.2388s, do: restart, nodes: [3], disk: kept}
  - {at: 16.4369s, do: restart, nodes: [0, 1], disk: kept}
  - {at: 16.765s, do: restart, nodes: [3], disk: old}
  - {at: 18.9183s, do: link, a: 2, b: 3, pps: 40, loss: 0}
  - {at: 21.5707s, do: heal}
  - {at: 21.5717s, do: heal}
links: [[2, 3, 400], [0, 3, 40], [0, 1, 400], [0, 2, 40], [1, 2, 350]]
---
stand_in: true
urgent_every: 3
