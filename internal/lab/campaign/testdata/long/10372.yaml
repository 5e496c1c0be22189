# A gap beside a live reader had shrunk too far to be gone back for, and the post had stopped slowing for it.
name: "campaign-10372"
seed: 10372
duration: 1m37.9752s
nodes: 8
radio: {max_links: 4, latency: 0s, jitter: 20ms, loss: 0.01, byte_share: 0, connect_time: 500ms, rate_by_range: [[300, 400], [1500, 40]],
  loss_burst: 1, signal: true, signal_noise: 0, scan_loss: 0, clock_drift: 0}
disk: {sync_time: 1ms, capacity_mb: 0}
load:
  - {at: 0s, pps: 205, bytes: [1, 3000]}
events:
  - {at: 550.3ms, do: crash, nodes: [0]}
  - {at: 777.3ms, do: promote, spare: 7}
  - {at: 917.1ms, do: pause, nodes: [6]}
  - {at: 1.0043s, do: restart, nodes: [0], disk: kept}
  - {at: 2.921975s, do: crash, nodes: [0]}
  - {at: 5.0704s, do: resume, nodes: [6]}
  - {at: 11.6879s, do: restart, nodes: [0], disk: kept}
  - {at: 12.9752s, do: heal}
  - {at: 12.9752s, do: crash, nodes: [2]}
links: [[2, 5, 242], [4, 5, 400], [2, 3, 400], [4, 7, 40], [0, 7, 40], [3, 6, 400], [1, 4, 400], [1, 7, 400]]
---
stand_in: true
faults:
- {at: 11.6879s, do: latest_reader, node: 0}
