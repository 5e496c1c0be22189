# A tablet two hops behind small ones got none of its gap for 50 s.
name: "campaign-915"
seed: 915
duration: 1m50.6349s
nodes: 5
radio: {max_links: 4, latency: 0s, jitter: 2ms, loss: 0, byte_share: 0, connect_time: 500ms, rate_by_range: [[300, 400], [1500, 40]],
  loss_burst: 1, signal: true, signal_noise: 0, scan_loss: 0, clock_drift: 0}
disk: {sync_time: 5ms, capacity_mb: 0}
load:
  - {at: 0s, pps: max, bytes: [1024, 1024]}
  - {at: 21.7546s, pps: max, bytes: [1024, 1024]}
events:
  - {at: 1.5834s, do: corrupt, nodes: [0]}
  - {at: 10.6531s, do: power_loss, nodes: [0]}
  - {at: 10.6531s, do: power_loss, nodes: [1]}
  - {at: 10.6531s, do: power_loss, nodes: [2]}
  - {at: 10.6531s, do: power_loss, nodes: [3]}
  - {at: 10.6531s, do: power_loss, nodes: [4]}
  - {at: 11.5965s, do: restart, nodes: [4], disk: kept}
  - {at: 12.6138s, do: restart, nodes: [0], disk: kept}
  - {at: 17.9301s, do: crash, nodes: [0]}
  - {at: 17.9311s, do: restart, nodes: [0], disk: kept}
  - {at: 18.4312s, do: restart, nodes: [1], disk: kept}
  - {at: 18.4312s, do: restart, nodes: [2], disk: kept}
  - {at: 18.4312s, do: restart, nodes: [3], disk: kept}
  - {at: 25.6279s, do: crash, nodes: [0]}
  - {at: 25.6289s, do: restart, nodes: [0], disk: kept}
  - {at: 25.6289s, do: crash, nodes: [0]}
  - {at: 25.6299s, do: restart, nodes: [0], disk: kept}
  - {at: 25.6309s, do: crash, nodes: [0]}
  - {at: 25.6319s, do: restart, nodes: [0], disk: kept}
  - {at: 25.6319s, do: crash, nodes: [3]}
  - {at: 25.6329s, do: restart, nodes: [3], disk: kept}
  - {at: 25.6329s, do: crash, nodes: [3]}
  - {at: 25.6339s, do: restart, nodes: [3], disk: kept}
  - {at: 25.6349s, do: heal}
links: [[0, 3, 200], [1, 3, 200], [1, 4, 200], [2, 3, 200]]
---
stand_in: true
segment_packets: 256
quotas: {1: 3, 2: 6, 3: 2}
faults:
- {at: 2.8927s, until: 11.0898s, do: full_disk, node: 4}
- {at: 14.1027s, do: export, node: 0, stick: 1}
- {at: 25.6279s, do: import, node: 0, stick: 1}
- {at: 25.6289s, do: import, node: 0, stick: 1}
- {at: 14.7673s, do: export, node: 4, stick: 1}
- {at: 17.9301s, do: import, node: 0, stick: 1}
- {at: 25.6309s, do: import, node: 0, stick: 1}
- {at: 18.1109s, do: export, node: 0, stick: 1}
- {at: 25.6319s, do: import, node: 3, stick: 1}
- {at: 25.6329s, do: import, node: 3, stick: 1}
