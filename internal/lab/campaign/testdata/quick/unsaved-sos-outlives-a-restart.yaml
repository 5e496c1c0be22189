# A neighbour brought an SOS that its sender had never saved, after that sender's later reports.
name: "campaign-80"
seed: 80
duration: 25.1915s
nodes: 9
radio: {max_links: 4, latency: 2ms, jitter: 2ms, loss: 0, byte_share: 0, connect_time: 50ms, rate_by_range: [[300, 400], [1500, 40]],
  loss_burst: 10, signal: true, signal_noise: 0, scan_loss: 0, clock_drift: 0}
disk: {sync_time: 5ms, capacity_mb: 0}
load:
  - {at: 0s, pps: 4, bytes: [1024, 1024]}
  - {at: 10.942s, pps: 1484, bytes: [1024, 1024]}
  - {at: 15.133s, pps: 4, bytes: [1024, 1024]}
  - {at: 24.986s, pps: 712, bytes: [1024, 1024]}
reports:
  - {at: 0s, every: 3s, until: 25.1915s, bytes: 40, urgent: true, nodes: [0, 8]}
events:
  - {at: 6.4535s, do: power_loss, nodes: [0]}
  - {at: 6.4535s, do: power_loss, nodes: [1]}
  - {at: 6.4535s, do: power_loss, nodes: [2]}
  - {at: 6.4535s, do: power_loss, nodes: [3]}
  - {at: 6.4535s, do: power_loss, nodes: [4]}
  - {at: 6.4535s, do: power_loss, nodes: [5]}
  - {at: 6.4535s, do: power_loss, nodes: [6]}
  - {at: 6.4535s, do: power_loss, nodes: [7]}
  - {at: 6.4535s, do: power_loss, nodes: [8]}
  - {at: 6.831s, do: restart, nodes: [4], disk: kept}
  - {at: 7.0933s, do: restart, nodes: [2], disk: kept}
  - {at: 7.1952s, do: restart, nodes: [0], disk: kept}
  - {at: 7.6681s, do: restart, nodes: [3], disk: kept}
  - {at: 8.376s, do: restart, nodes: [6], disk: kept}
  - {at: 9.03s, do: restart, nodes: [1], disk: kept}
  - {at: 9.1342s, do: restart, nodes: [5], disk: kept}
  - {at: 9.1342s, do: restart, nodes: [7], disk: kept}
  - {at: 9.1342s, do: restart, nodes: [8], disk: kept}
  - {at: 12.6309s, do: power_loss, nodes: [1]}
  - {at: 17.5365s, do: restart, nodes: [1], disk: kept}
  - {at: 18.9174s, do: partition, nodes: [6, 8]}
  - {at: 20.708s, do: heal}
  - {at: 24.1612s, do: heal}
links: [[0, 1, 400], [0, 5, 400], [1, 6, 400], [0, 3, 400], [1, 7, 400], [1, 8, 400], [0, 2, 400], [4, 6, 400], [5, 6, 400], [4, 8, 400], [3, 8, 400], [7, 8, 400]]
---
stand_in: true
urgent_every: 50
faults:
- {at: 4.15s, until: 13.7139s, do: read_only_disk, node: 0}
- {at: 17.8807s, do: cut_file, node: 2, places: [0.5762267202510147]}
