name: "campaign-2305843009304696330"
seed: 2305843009304696330
duration: 1m35.569s
nodes: 17
radio: {max_links: 5, latency: 20ms, jitter: 5ms, loss: 0.01, byte_share: 0.966, connect_time: 500ms, rate_by_range: [[300, 400], [1500, 40]],
  loss_burst: 1, signal: true, signal_noise: 0, scan_loss: 0, clock_drift: 0}
disk: {sync_time: 5ms, capacity_mb: 0}
load:
  - {at: 0s, pps: 108, bytes: [1024, 1024]}
  - {at: 32.791s, pps: 8795, bytes: [1024, 1024]}
  - {at: 33.041s, pps: 108, bytes: [1024, 1024]}
  - {at: 1m3.409s, pps: 10907, bytes: [1024, 1024]}
  - {at: 1m3.659s, pps: 108, bytes: [1024, 1024]}
  - {at: 1m33.6s, pps: 4118, bytes: [1024, 1024]}
  - {at: 1m33.85s, pps: 108, bytes: [1024, 1024]}
events:
  - {at: 4.3531s, do: power_loss, nodes: [7]}
  - {at: 5.5432s, do: churn, for: 4.3846s, share: 0.05}
  - {at: 7.4176s, do: pause, nodes: [13]}
  - {at: 7.4454s, do: restart, nodes: [7], disk: kept}
  - {at: 8.3105s, do: pause, nodes: [3]}
  - {at: 8.511s, do: resume, nodes: [3]}
  - {at: 9.0687s, do: power_loss, nodes: [0]}
  - {at: 10.568s, do: restart, nodes: [0], disk: kept}
  - {at: 10.568s, do: resume, nodes: [13]}
  - {at: 10.569s, do: heal}
  - {at: 10.569s, do: crash, nodes: [14]}
cells:
  - {nodes: [7, 8, 9, 10, 11, 12, 13, 14, 15, 16], pps: 400, queue: 100,
     group: {pps: 400, loss: 0.05, hold: 0s, deaf: [14]}}
links: [[3, 5, 400], [1, 3, 400], [5, 6, 400], [3, 7, 400], [0, 1, 400], [2, 3, 400], [4, 6, 400], [0, 4, 400], [1, 5, 400], [2, 7, 400]]
---
stand_in: false
faults:
- {at: 5.9166s, until: 6.0125s, do: noise, node: 0}
- {at: 5.8876s, do: cut_file, node: 0, free: 0.03132589221175075, places: [0.7875845209382482]}
- {at: 6.7766s, until: 6.979s, do: failing_reads, node: 0, every: 2}
