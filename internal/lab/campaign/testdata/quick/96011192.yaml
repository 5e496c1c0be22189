# Only a tablet, whose disk then died, had saved its acknowledgement.
name: "campaign-96011192"
seed: 96011192
duration: 26.5735s
nodes: 5
radio: {max_links: 4, latency: 20ms, jitter: 0s, loss: 0, byte_share: 0, connect_time: 500ms, rate_by_range: [[300, 400], [1500, 40]],
  loss_burst: 1, signal: true, signal_noise: 0, scan_loss: 0, clock_drift: 0}
disk: {sync_time: 5ms, capacity_mb: 0}
load:
  - {at: 0s, pps: 2, bytes: [100, 100], subjects: 150, removals: 0.5, expires: 8s}
  - {at: 12.8314s, pps: 1, bytes: [2000, 20000], subjects: 150, removals: 0.5, expires: 8s}
events:
  - {at: 11.7541s, do: link, a: 2, b: 4, pps: 0, loss: 0.7}
  - {at: 13.0247s, do: crash, nodes: [0]}
  - {at: 14.2843s, do: link, a: 2, b: 4, pps: 40, loss: 0}
  - {at: 14.4459s, do: power_loss, nodes: [0, 1]}
  - {at: 17.6678s, do: partition, nodes: [0, 3]}
  - {at: 19.7788s, do: restart, nodes: [0], disk: kept}
  - {at: 19.7836s, do: heal}
  - {at: 19.7836s, do: restart, nodes: [0, 1], disk: kept}
  - {at: 19.7846s, do: heal}
links: [[0, 3, 80], [3, 4, 80], [1, 4, 80], [2, 4, 80]]
---
stand_in: true
urgent_every: 3
faults:
- {at: 5.0711s, until: 16.2248s, do: read_only_disk, node: 0}
- {at: 17.6372s, until: 18.0591s, do: failing_writes, node: 0, every: 10}
- {at: 2.6624s, do: cut_file, node: 0, free: 0.5069093162940672, places: [0.9623589170858187]}
- {at: 7.3054s, do: dead_disk, node: 1}
- {at: 16.0257s, until: 17.1642s, do: failing_opens, node: 1, every: 10}
