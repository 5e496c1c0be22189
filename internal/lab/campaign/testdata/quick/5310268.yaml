# A node that started on a dead disk rested between looks at blank places, and so joined 10 s late.
name: "campaign-5310268"
seed: 5310268
duration: 1m50.7206s
nodes: 4
radio: {max_links: 4, latency: 2ms, jitter: 2ms, loss: 0.05, byte_share: 0, connect_time: 500ms, rate_by_range: [[300, 400], [1500, 40]],
  loss_burst: 1, signal: true, signal_noise: 0, scan_loss: 0, clock_drift: 0}
disk: {sync_time: 50ms, capacity_mb: 0}
load:
  - {at: 0s, pps: 100, bytes: [100, 100]}
  - {at: 13.1301s, pps: 30, bytes: [1000, 1050]}
  - {at: 23.166s, pps: 100, bytes: [1000, 1050]}
events:
  - {at: 5.334125s, do: power_loss, nodes: [3]}
  - {at: 12.2941s, do: partition, nodes: [2, 3]}
  - {at: 12.3733s, do: heal}
  - {at: 16.81s, do: corrupt, nodes: [2]}
  - {at: 21.3365s, do: restart, nodes: [3], disk: kept}
  - {at: 25.7196s, do: restart, nodes: [2], disk: kept}
  - {at: 25.7206s, do: heal}
links: [[1, 3, 80], [1, 2, 80], [0, 2, 80]]
---
stand_in: false
faults:
- {at: 21.3365s, do: latest_reader, node: 3}
- {at: 6.4663s, do: cut_file, node: 0, places: [0.7524828676172535]}
- {at: 18.6677s, until: 24.2269s, do: dead_disk, node: 3}
