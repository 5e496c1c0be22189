name: "campaign-2305843009221405346"
seed: 2305843009221405346
duration: 1m40.3638s
nodes: 10
radio: {max_links: 5, latency: 2ms, jitter: 2ms, loss: 0, byte_share: 0.966, connect_time: 50ms, rate_by_range: [[300, 400], [1500, 40]],
  loss_burst: 1, signal: true, signal_noise: 0, scan_loss: 0, clock_drift: 0}
disk: {sync_time: 5ms, capacity_mb: 0}
load:
  - {at: 0s, pps: 2, bytes: [1024, 1024]}
reports:
  - {at: 0s, every: 2s, until: 40s, bytes: 60, urgent: false, subject: "position"}
  - {at: 0s, every: 3s, until: 40s, bytes: 2500, urgent: true, nodes: [6, 5, 2]}
  - {at: 0s, every: 3s, until: 40s, bytes: 40, urgent: true, nodes: [7]}
  - {at: 0s, every: 700ms, until: 40s, bytes: 200, urgent: false, nodes: [2]}
events:
  - {at: 1.0032s, do: corrupt, nodes: [8]}
  - {at: 1.1314s, do: restart, nodes: [8], disk: kept}
  - {at: 2.88105s, do: snapshot, nodes: [4]}
  - {at: 8.4109s, do: power_loss, nodes: [0]}
  - {at: 8.5213s, do: pause, nodes: [1]}
  - {at: 8.6389s, do: power_loss, nodes: [0]}
  - {at: 8.7564s, do: restart, nodes: [0], disk: kept}
  - {at: 9.0195s, do: power_loss, nodes: [4]}
  - {at: 10.0576s, do: resume, nodes: [1]}
  - {at: 15.3628s, do: restart, nodes: [0], disk: kept}
  - {at: 15.3628s, do: restart, nodes: [4], disk: old}
  - {at: 15.3638s, do: heal}
cells:
  - {nodes: [1, 2, 4, 5, 6, 7, 8, 9], pps: 863, queue: 100,
     group: {pps: 863, loss: 0.3, hold: 0s, deaf: [1]}}
links: [[1, 3, 400], [0, 1, 400], [1, 2, 400], [2, 3, 400], [0, 2, 400], [0, 3, 400]]
---
stand_in: true
urgent_every: 3
retry_reports: 3
faults:
- {at: 7.0807s, until: 14.0118s, do: failing_syncs, node: 0, every: 1}
- {at: 2.0152s, until: 2.0344s, do: one_way, node: 1}
- {at: 13.2433s, do: cut_file, node: 4, free: 0.4744656637294171, places: [1.7144736342704843]}
