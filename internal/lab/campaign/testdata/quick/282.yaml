# A tablet shed what its frozen reader had yet to read.
name: "campaign-282"
seed: 282
duration: 15.9789s
nodes: 5
radio: {max_links: 4, latency: 2ms, jitter: 2ms, loss: 0.05, byte_share: 0, connect_time: 50ms, rate_by_range: [[300, 400], [1500, 40]],
  loss_burst: 3, signal: true, signal_noise: 0, scan_loss: 0, clock_drift: 0}
disk: {sync_time: 20ms, capacity_mb: 0}
load:
  - {at: 0s, pps: 110, bytes: [1024, 1024]}
  - {at: 11.906s, pps: 3770, bytes: [1024, 1024]}
  - {at: 12.156s, pps: 110, bytes: [1024, 1024]}
events:
  - {at: 1.29955s, do: snapshot, nodes: [3]}
  - {at: 4.7769s, do: power_loss, nodes: [3]}
  - {at: 5.1542s, do: restart, nodes: [3], disk: old}
  - {at: 9.6246s, do: power_loss, nodes: [0]}
  - {at: 9.6246s, do: power_loss, nodes: [1]}
  - {at: 9.6246s, do: power_loss, nodes: [2]}
  - {at: 9.6246s, do: power_loss, nodes: [3]}
  - {at: 9.6246s, do: power_loss, nodes: [4]}
  - {at: 9.6426s, do: restart, nodes: [4], disk: kept}
  - {at: 9.6465s, do: restart, nodes: [2], disk: kept}
  - {at: 9.6809s, do: restart, nodes: [1], disk: kept}
  - {at: 9.7416s, do: restart, nodes: [0], disk: kept}
  - {at: 9.8185s, do: restart, nodes: [3], disk: kept}
  - {at: 11.1765s, do: heal}
links: [[1, 3, 40], [3, 4, 40], [2, 4, 400], [0, 2, 400], [0, 4, 40], [1, 4, 40], [0, 3, 363], [0, 1, 400]]
---
stand_in: true
segment_packets: 256
quotas: {0: 3, 1: 6, 2: 3, 3: 2, 4: 6}
faults:
- {at: 3.3475s, until: 8.6541s, do: failing_syncs, node: 3, every: 1}
- {at: 5.91s, until: 6.3511s, do: read_only_disk, node: 4}
- {at: 97.3ms, until: 6.4867s, do: crowded_disk, node: 1, free: 0.2}
- {at: 1.1709s, until: 1.4795s, do: full_disk, node: 0}
- {at: 4.9904s, until: 11.1755s, do: frozen_reader, node: 0}
- {at: 6.4961s, until: 8.6939s, do: failing_syncs, node: 1, every: 10}
- {at: 6.4961s, until: 8.6939s, do: full_disk, node: 3}
- {at: 6.4961s, until: 8.6939s, do: full_disk, node: 3}
- {at: 6.4961s, until: 8.6939s, do: full_disk, node: 4}
- {at: 6.4961s, until: 8.6939s, do: failing_syncs, node: 2, every: 2}
- {at: 2.716s, until: 6.7012s, do: crowded_disk, node: 4, free: 0.2}
- {at: 5.4489s, until: 11.1755s, do: frozen_reader, node: 2}
