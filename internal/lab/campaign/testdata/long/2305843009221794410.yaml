# The post raced ahead of a crowd that was cut off, and jammed its channel when it had caught up.
name: "campaign-2305843009221794410"
seed: 2305843009221794410
duration: 1m48.9708s
nodes: 13
radio: {max_links: 5, latency: 0s, jitter: 20ms, loss: 0, byte_share: 0.966, connect_time: 500ms, rate_by_range: [[300, 400], [1500, 40]],
  loss_burst: 1, signal: true, signal_noise: 0, scan_loss: 0, clock_drift: 0}
disk: {sync_time: 5ms, capacity_mb: 0}
load:
  - {at: 0s, pps: max, bytes: [1024, 1024]}
  - {at: 17.1631s, pps: 100, bytes: [1024, 1024]}
events:
  - {at: 897.4ms, do: power_loss, nodes: [8]}
  - {at: 3.5896s, do: restart, nodes: [8], disk: kept}
  - {at: 10.0957s, do: pause, nodes: [5]}
  - {at: 20.581s, do: resume, nodes: [5]}
  - {at: 23.9708s, do: heal}
cells:
  - {nodes: [5, 7, 8, 9, 10, 11, 12], pps: 400, queue: 100,
     group: {pps: 400, loss: 1, hold: 300ms, deaf: []}}
links: [[0, 1, 400], [0, 6, 400], [2, 6, 400], [2, 4, 400], [4, 5, 400], [1, 3, 40], [4, 6, 40], [1, 5, 400], [1, 6, 40], [0, 5, 341], [2, 3, 400], [0, 4, 400]]
---
stand_in: false
faults:
- {at: 3.5896s, until: 7.8038s, do: latest_reader, node: 8}
- {at: 7.3943s, until: 7.8246s, do: read_only_disk, node: 11}
- {at: 11.1574s, until: 22.2342s, do: crowded_disk, node: 9, free: 0.5}
