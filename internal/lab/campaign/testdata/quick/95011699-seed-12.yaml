# A post came back with a saved receipt, without the acknowledgement that it had listed, and called its list complete.
name: "campaign-95011699"
seed: 12
duration: 20.0475s
nodes: 6
radio: {max_links: 4, latency: 2ms, jitter: 2ms, loss: 0, byte_share: 0, connect_time: 500ms, rate_by_range: [[300, 400], [1500, 40]],
  loss_burst: 1, signal: true, signal_noise: 0, scan_loss: 0, clock_drift: 0}
disk: {sync_time: 50ms, capacity_mb: 0}
load:
  - {at: 0s, pps: 2, bytes: [1024, 1024]}
events:
  - {at: 2.6468s, do: partition, nodes: [0]}
  - {at: 4.0442s, do: partition, nodes: [0]}
  - {at: 4.3238s, do: heal}
  - {at: 7.01085s, do: promote, spare: 4}
  - {at: 9.7167s, do: power_loss, nodes: [0]}
  - {at: 9.7167s, do: power_loss, nodes: [1]}
  - {at: 9.7167s, do: power_loss, nodes: [2]}
  - {at: 9.7167s, do: power_loss, nodes: [3]}
  - {at: 9.7167s, do: power_loss, nodes: [4]}
  - {at: 9.7167s, do: power_loss, nodes: [5]}
  - {at: 11.3749s, do: heal}
  - {at: 11.7481s, do: restart, nodes: [1], disk: kept}
  - {at: 12.2335s, do: restart, nodes: [3], disk: kept}
  - {at: 12.6428s, do: restart, nodes: [4], disk: kept}
  - {at: 13.2516s, do: restart, nodes: [0], disk: kept}
  - {at: 13.2516s, do: restart, nodes: [2], disk: kept}
  - {at: 13.2516s, do: restart, nodes: [5], disk: kept}
  - {at: 13.2526s, do: heal}
links: [[0, 4, 40], [0, 5, 400], [3, 5, 400], [1, 4, 400], [1, 2, 48]]
---
stand_in: true
urgent_every: 3
faults:
- {at: 9.5621s, until: 13.2516s, do: noise, node: 0}
- {at: 1.5789s, do: cut_file, node: 1, free: 0.6275960031215404, places: [0.5608155740207477]}
- {at: 8.0257s, do: dead_disk, node: 5}
- {at: 11.01085s, do: retry_old, node: 0}
- {at: 15.01085s, do: retry_old, node: 0}
- {at: 15.3749s, do: retry_old, node: 0}
- {at: 19.3749s, do: retry_old, node: 0}
- {at: 17.2526s, do: retry_old, node: 0}
