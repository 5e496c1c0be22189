# A post whose reads had failed sent a part of a file a second time.
name: "campaign-559"
seed: 559
duration: 17.0501s
nodes: 12
radio: {max_links: 4, latency: 2ms, jitter: 20ms, loss: 0, byte_share: 0, connect_time: 500ms, rate_by_range: [[300, 400], [1500, 40]],
  loss_burst: 1, signal: true, signal_noise: 0, scan_loss: 0, clock_drift: 0}
disk: {sync_time: 5ms, capacity_mb: 0}
load:
  - {at: 0s, pps: 200, feed: "generated"}
files:
  - {at: 8.4646s, name: "map", bytes: 100}
  - {at: 5.7687s, name: "map", bytes: 300000}
  - {at: 8.0192s, name: "map", bytes: 70000}
  - {at: 2.2949s, name: "map", bytes: 70000}
events:
  - {at: 3.5232s, do: snapshot, nodes: [2]}
  - {at: 7.0779s, do: power_loss, nodes: [2]}
  - {at: 7.0907s, do: crash, nodes: [3]}
  - {at: 7.2865s, do: restart, nodes: [3], disk: kept}
  - {at: 8.0415s, do: crash, nodes: [9]}
  - {at: 8.2522s, do: restart, nodes: [9], disk: empty}
  - {at: 9.242s, do: restart, nodes: [2], disk: old}
  - {at: 9.243s, do: heal}
links: [[0, 8, 200], [0, 11, 200], [1, 11, 200], [0, 7, 200], [6, 7, 200], [9, 11, 200], [2, 6, 200], [1, 3, 200], [9, 10, 200], [4, 7, 200], [5, 9, 200], [5, 7, 200], [3, 11, 200], [3, 5, 200], [0, 10, 200], [1, 5, 200], [8, 9, 200], [3, 8, 200], [4, 8, 200]]
---
stand_in: false
faults:
- {at: 4.4276s, until: 4.8986s, do: noise, node: 0}
- {at: 1.1058s, until: 9.242s, do: one_way, node: 4, peer: 7}
- {at: 6.3299s, until: 9.242s, do: frozen_reader, node: 11}
- {at: 3.3999s, until: 6.2495s, do: failing_opens, node: 3, every: 1}
- {at: 1.0176s, until: 9.242s, do: failing_reads, node: 0, every: 1}
- {at: 3.3759s, do: cut_file, node: 2, free: 0.49998019531436666, places: [1.7033152504513902]}
