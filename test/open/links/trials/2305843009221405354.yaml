name: "campaign-2305843009221405354"
seed: 2305843009221405354
duration: 1m53.2134s
nodes: 12
radio: {max_links: 5, latency: 2ms, jitter: 0s, loss: 0.05, byte_share: 0.966, connect_time: 50ms, rate_by_range: [[300, 400], [1500, 40]],
  loss_burst: 1, signal: true, signal_noise: 0, scan_loss: 0, clock_drift: 0}
disk: {sync_time: 5ms, capacity_mb: 0}
load:
  - {at: 0s, pps: 36, bytes: [1000, 1050], subjects: 40, removals: 0.5, expires: 0s}
  - {at: 7.453s, pps: 1969, bytes: [1000, 1050], subjects: 40, removals: 0.5, expires: 0s}
  - {at: 7.703s, pps: 36, bytes: [1000, 1050], subjects: 40, removals: 0.5, expires: 0s}
  - {at: 41.34s, pps: 2277, bytes: [1000, 1050], subjects: 40, removals: 0.5, expires: 0s}
  - {at: 41.59s, pps: 36, bytes: [1000, 1050], subjects: 40, removals: 0.5, expires: 0s}
  - {at: 1m14.243s, pps: 1014, bytes: [1000, 1050]}
  - {at: 1m14.493s, pps: 36, bytes: [1000, 1050], subjects: 40, removals: 0.5, expires: 0s}
  - {at: 1m34.478s, pps: 1962, bytes: [1000, 1050], subjects: 40, removals: 0.5, expires: 0s}
  - {at: 1m34.728s, pps: 36, bytes: [1000, 1050]}
reports:
  - {at: 0s, every: 10s, until: 40s, bytes: 20000, urgent: false, nodes: [11]}
  - {at: 0s, every: 3s, until: 40s, bytes: 2500, urgent: true, nodes: [4]}
  - {at: 0s, every: 3s, until: 40s, bytes: 40, urgent: true, subject: "position", nodes: [0, 1]}
  - {at: 0s, every: 3s, until: 40s, bytes: 2500, urgent: true, subject: "position", nodes: [4, 3]}
events:
  - {at: 10.5757s, do: power_loss, nodes: [1]}
  - {at: 27.0253s, do: restart, nodes: [1], disk: kept}
  - {at: 28.2134s, do: heal}
cells:
  - {nodes: [1, 3, 4, 5, 6, 7, 8, 9, 10, 11], pps: 400, queue: 100,
     group: {pps: 400, loss: 0.05, hold: 0s, deaf: []}}
links: [[0, 2, 166], [0, 1, 400]]
---
stand_in: true
urgent_every: 50
retry_reports: 3
faults:
- {at: 4.4511s, until: 10.3773s, do: one_way, node: 1}
- {at: 3.8769s, do: latest_reader, node: 4}
- {at: 15.8222s, until: 27.2361s, do: full_disk, node: 1}
- {at: 15.8222s, until: 27.2361s, do: full_disk, node: 6}
- {at: 15.8222s, until: 27.2361s, do: full_disk, node: 0}
- {at: 15.8222s, until: 27.2361s, do: full_disk, node: 0}
- {at: 15.8222s, until: 27.2361s, do: failing_syncs, node: 5, every: 2}
- {at: 15.8222s, until: 27.2361s, do: full_disk, node: 10}
- {at: 15.8222s, until: 27.2361s, do: failing_writes, node: 3, every: 10}
- {at: 15.8222s, until: 27.2361s, do: full_disk, node: 0}
- {at: 15.8222s, until: 27.2361s, do: failing_writes, node: 3, every: 1}
- {at: 15.8222s, until: 27.2361s, do: full_disk, node: 1}
- {at: 15.8222s, until: 27.2361s, do: full_disk, node: 4}
- {at: 15.8222s, until: 27.2361s, do: full_disk, node: 9}
