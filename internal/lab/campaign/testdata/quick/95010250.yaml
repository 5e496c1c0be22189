# Only a tablet, whose disk then died, had saved its acknowledgement.
name: "campaign-95010250"
seed: 95010250
duration: 17.6037s
nodes: 10
radio: {max_links: 4, latency: 0s, jitter: 2ms, loss: 0, byte_share: 0, connect_time: 50ms, rate_by_range: [[300, 400], [1500, 40]],
  loss_burst: 1, signal: true, signal_noise: 0, scan_loss: 0, clock_drift: 0}
disk: {sync_time: 5ms, capacity_mb: 0}
load:
  - {at: 0s, pps: max, bytes: [1024, 1024]}
events:
  - {at: 13.4303s, do: power_loss, nodes: [0]}
  - {at: 13.4303s, do: power_loss, nodes: [1]}
  - {at: 13.4303s, do: power_loss, nodes: [2]}
  - {at: 13.4303s, do: power_loss, nodes: [3]}
  - {at: 13.4303s, do: power_loss, nodes: [4]}
  - {at: 13.4303s, do: power_loss, nodes: [5]}
  - {at: 13.4303s, do: power_loss, nodes: [6]}
  - {at: 13.4303s, do: power_loss, nodes: [7]}
  - {at: 13.4303s, do: power_loss, nodes: [8]}
  - {at: 13.4303s, do: power_loss, nodes: [9]}
  - {at: 13.485s, do: restart, nodes: [6], disk: kept}
  - {at: 14.3647s, do: restart, nodes: [0], disk: kept}
  - {at: 14.4676s, do: restart, nodes: [4], disk: kept}
  - {at: 14.5923s, do: restart, nodes: [7], disk: kept}
  - {at: 15.3896s, do: restart, nodes: [1], disk: kept}
  - {at: 15.3896s, do: restart, nodes: [2], disk: kept}
  - {at: 15.3896s, do: restart, nodes: [3], disk: kept}
  - {at: 15.3896s, do: restart, nodes: [5], disk: kept}
  - {at: 15.3896s, do: restart, nodes: [8], disk: kept}
  - {at: 15.3896s, do: restart, nodes: [9], disk: kept}
  - {at: 15.3906s, do: heal}
  - {at: 15.3906s, do: crash, nodes: [5]}
links: [[0, 9, 80], [3, 9, 80], [3, 4, 80], [1, 4, 80], [1, 5, 80], [5, 8, 80], [2, 8, 80], [2, 7, 80], [6, 7, 80], [0, 2, 80]]
---
stand_in: false
urgent_every: 50
faults:
- {at: 13.7819s, until: 15.3896s, do: one_way, node: 0, peer: 2}
- {at: 3.9418s, until: 6.7286s, do: failing_reads, node: 6, every: 10}
- {at: 12.3058s, do: dead_disk, node: 7}
- {at: 3.5575s, do: cut_file, node: 5, places: [1.7661485941958837]}
