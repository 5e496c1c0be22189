# The simulator missed a copy: the start of an update was synced after its end.
name: "campaign-101331"
seed: 26
duration: 28.7476s
nodes: 4
radio: {max_links: 4, latency: 0s, jitter: 20ms, loss: 0, byte_share: 0, connect_time: 500ms, rate_by_range: [[300, 400], [1500, 40]],
  loss_burst: 1, signal: true, signal_noise: 0, scan_loss: 0, clock_drift: 0}
disk: {sync_time: 5ms, capacity_mb: 0}
load:
  - {at: 0s, pps: 60, bytes: [2000, 9000]}
  - {at: 5.2783s, pps: 0, bytes: [1, 3000]}
  - {at: 7.8052s, pps: 30, feed: "generated"}
  - {at: 20.7546s, pps: 2, bytes: [2000, 20000]}
events:
  - {at: 2.3884s, do: crash, nodes: [1]}
  - {at: 6.5324s, do: partition, nodes: [0, 1]}
  - {at: 6.7671s, do: heal}
  - {at: 9.5536s, do: restart, nodes: [1], disk: kept}
  - {at: 23.9861s, do: heal}
links: [[1, 2, 400], [1, 3, 40], [0, 1, 400]]
---
stand_in: true
urgent_every: 3
segment_packets: 2048
quotas: {0: 2, 1: 2, 3: 3}
faults:
- {at: 18.3s, until: 23.9851s, do: failing_writes, node: 3, every: 10}
- {at: 17.933s, until: 18.2757s, do: crowded_disk, node: 3, free: 0.5}
- {at: 11.3871s, do: rot, node: 2, places: [0.44173556279194026, 0.6879707328329776, 0.495483421453059]}
- {at: 3.7129s, until: 16.9053s, do: crowded_disk, node: 1, free: 0.08}
- {at: 9.5536s, do: latest_reader, node: 1}
