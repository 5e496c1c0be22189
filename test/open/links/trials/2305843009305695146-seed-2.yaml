name: "campaign-2305843009305695146"
seed: 2
duration: 1m54.8567s
nodes: 12
radio: {max_links: 5, latency: 2ms, jitter: 20ms, loss: 0.1, byte_share: 0.966, connect_time: 500ms, rate_by_range: [[300, 400], [1500, 40]],
  loss_burst: 1, signal: true, signal_noise: 0, scan_loss: 0, clock_drift: 0}
disk: {sync_time: 50ms, capacity_mb: 0}
load:
  - {at: 0s, pps: 2, bytes: [1024, 1024]}
  - {at: 13.851s, pps: 574, bytes: [1024, 1024]}
  - {at: 18.228s, pps: 2, bytes: [1024, 1024]}
  - {at: 31.251s, pps: 717, bytes: [1024, 1024]}
  - {at: 33.244s, pps: 2, bytes: [1024, 1024]}
  - {at: 48.704s, pps: 423, bytes: [1024, 1024]}
  - {at: 51.94s, pps: 2, bytes: [1024, 1024]}
  - {at: 1m4.065s, pps: 397, bytes: [1024, 1024]}
  - {at: 1m8.538s, pps: 2, bytes: [1024, 1024]}
  - {at: 1m30.396s, pps: 572, bytes: [1024, 1024]}
  - {at: 1m35.832s, pps: 2, bytes: [1024, 1024]}
  - {at: 1m46.488s, pps: 333, bytes: [1024, 1024]}
  - {at: 1m49.58s, pps: 2, bytes: [1024, 1024]}
reports:
  - {at: 0s, every: 700ms, until: 40s, bytes: 200, urgent: false, nodes: [7, 3, 6]}
  - {at: 0s, every: 2s, until: 40s, bytes: 60, urgent: false, subject: "position"}
  - {at: 0s, every: 2s, until: 40s, bytes: 60, urgent: false, subject: "position"}
  - {at: 0s, every: 700ms, until: 40s, bytes: 200, urgent: false, nodes: [1, 9, 10]}
events:
  - {at: 5.0277s, do: partition, nodes: [0, 1, 2, 3, 4, 5, 7, 8, 9, 10, 11]}
  - {at: 5.3392s, do: heal}
  - {at: 9.7542s, do: snapshot, nodes: [0]}
  - {at: 16.7831s, do: pause, nodes: [1]}
  - {at: 17.0212s, do: corrupt, nodes: [0]}
  - {at: 17.0952s, do: power_loss, nodes: [0]}
  - {at: 17.5404s, do: restart, nodes: [0], disk: kept}
  - {at: 19.6588s, do: resume, nodes: [1]}
  - {at: 22.7074s, do: crash, nodes: [0]}
  - {at: 24.469s, do: restart, nodes: [0], disk: old}
  - {at: 25.9919s, do: partition, nodes: [0, 1, 3, 4, 5, 6, 7, 8, 9, 10, 11]}
  - {at: 28.3812s, do: heal}
  - {at: 28.8543s, do: corrupt, nodes: [0]}
  - {at: 28.934s, do: restart, nodes: [0], disk: kept}
  - {at: 29.8567s, do: heal}
cells:
  - {nodes: [1, 5, 6, 7, 8, 9, 10, 11], pps: 400, queue: 100,
     group: {pps: 400, loss: 0.05, hold: 300ms, deaf: [6]}}
links: [[0, 3, 200], [0, 4, 200], [1, 4, 200], [2, 3, 200], [0, 2, 200]]
---
stand_in: true
faults:
- {at: 1.3063s, until: 1.7583s, do: dead_disk, node: 11}
