name: "campaign-2305843009308695690"
seed: 2305843009308695690
duration: 27.0167s
nodes: 12
radio: {max_links: 5, latency: 2ms, jitter: 20ms, loss: 0.1, byte_share: 0.966, connect_time: 500ms, rate_by_range: [[300, 400], [1500, 40]],
  loss_burst: 1, signal: true, signal_noise: 0, scan_loss: 0, clock_drift: 0}
disk: {sync_time: 20ms, capacity_mb: 0}
load:
  - {at: 0s, pps: 102, bytes: [1024, 1024]}
reports:
  - {at: 0s, every: 10s, until: 27.0167s, bytes: 20000, urgent: false, nodes: [10, 5]}
  - {at: 0s, every: 3s, until: 27.0167s, bytes: 40, urgent: true, subject: "position", nodes: [9, 11]}
  - {at: 0s, every: 10s, until: 27.0167s, bytes: 20000, urgent: false, nodes: [10, 9, 1]}
  - {at: 0s, every: 10s, until: 27.0167s, bytes: 20000, urgent: false, nodes: [2, 5, 0]}
events:
  - {at: 12.34s, do: crash, nodes: [0, 7]}
  - {at: 16.7916s, do: restart, nodes: [0, 7], disk: kept}
  - {at: 23.5507s, do: heal}
  - {at: 23.5507s, do: power_loss, nodes: [0]}
cells:
  - {nodes: [0, 5, 6, 7, 8, 9, 10, 11], pps: 400, queue: 100,
     group: {pps: 400, loss: 0.05, hold: 100ms, deaf: []}}
links: [[0, 1, 200], [1, 2, 200], [2, 4, 200], [3, 4, 200], [2, 3, 200], [1, 4, 200], [0, 4, 200], [1, 3, 200]]
---
stand_in: true
faults:
- {at: 3.8801s, until: 23.2455s, do: poser, node: 0}
- {at: 1.4271s, do: cut_file, node: 0, places: [0.985834639801989]}
- {at: 7.2336s, until: 7.4401s, do: dead_disk, node: 11}
