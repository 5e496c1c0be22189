name: "campaign-4611686018527392676"
seed: 100004772
duration: 1m51.1496s
nodes: 6
radio: {max_links: 4, latency: 2ms, jitter: 5ms, loss: 0, byte_share: 0, connect_time: 50ms, rate_by_range: [[300, 400], [1500, 40]],
  loss_burst: 1, signal: true, signal_noise: 0, scan_loss: 0, clock_drift: 0}
disk: {sync_time: 50ms, capacity_mb: 0}
load:
  - {at: 0s, pps: 100, bytes: [1024, 1024], subjects: 600, removals: 0, expires: 8s}
  - {at: 17.8161s, pps: max, bytes: [1024, 1024], subjects: 600, removals: 0, expires: 8s}
events:
  - {at: 26.1496s, do: heal}
links: [[1, 3, 80], [3, 4, 80], [2, 4, 80], [0, 1, 80], [2, 5, 80], [0, 5, 80], [0, 2, 80], [4, 5, 80], [1, 2, 80]]
---
stand_in: true
segment_packets: 128
quotas: {0: 2, 1: 2, 2: 2, 3: 2, 4: 2, 5: 2}
faults:
- {at: 5.4762s, until: 15.3093s, do: read_only_disk, node: 0}
- {at: 7.1144s, until: 10.7806s, do: full_disk, node: 2}
- {at: 17.847975s, do: cut_file, node: 0, places: [-3]}
- {at: 17.332975s, do: cut_file, node: 0, free: 0.9451167821526875, places: [-3]}
- {at: 3.381275s, do: cut_file, node: 0, places: [-1]}
