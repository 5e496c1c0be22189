# The run ended, and the record was judged, before the post was due to find that its state file had been cut.
name: "campaign-931841"
seed: 931841
duration: 15.2949s
nodes: 8
radio: {max_links: 4, latency: 2ms, jitter: 2ms, loss: 0.01, byte_share: 0, connect_time: 500ms, rate_by_range: [[300, 400], [1500, 40]],
  loss_burst: 1, signal: true, signal_noise: 0, scan_loss: 0, clock_drift: 0}
disk: {sync_time: 20ms, capacity_mb: 0}
load:
  - {at: 0s, pps: 69, bytes: [1, 3000]}
  - {at: 4.6368s, pps: 0, feed: "generated"}
events:
  - {at: 7.8027s, do: partition, nodes: [0]}
  - {at: 10.481s, do: power_loss, nodes: [3]}
  - {at: 12.0167s, do: restart, nodes: [3], disk: empty}
  - {at: 12.0167s, do: heal}
  - {at: 12.0177s, do: heal}
positions: [[0, 0], [-214, -187], [360, -670], [-276, 285], [-449, -868], [-690, -389], [-528, -337], [-1672, -98]]
---
stand_in: true
faults:
- {at: 2.2687s, until: 2.6979s, do: noise, node: 0}
- {at: 8.9891s, until: 9.1482s, do: one_way, node: 6, peer: 4}
- {at: 7.875s, until: 8.0288s, do: dead_disk, node: 0}
- {at: 10.1083s, do: cut_file, node: 0, free: 0.39275011582354735, places: [1.7554861417725178]}
