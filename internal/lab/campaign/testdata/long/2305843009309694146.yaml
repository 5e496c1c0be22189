name: "campaign-2305843009309694146"
seed: 2305843009309694146
duration: 1m35.7883s
nodes: 16
radio: {max_links: 5, latency: 2ms, jitter: 2ms, loss: 0, byte_share: 0.966, connect_time: 500ms, rate_by_range: [[300, 400], [1500, 40]],
  loss_burst: 1, signal: true, signal_noise: 0, scan_loss: 0, clock_drift: 0}
disk: {sync_time: 20ms, capacity_mb: 0}
load:
  - {at: 0s, pps: max, bytes: [1024, 1024]}
events:
  - {at: 1.1743s, do: crash, nodes: [7]}
  - {at: 4.6972s, do: restart, nodes: [7], disk: kept}
  - {at: 6.0983s, do: partition, nodes: [2]}
  - {at: 6.4562s, do: heal}
  - {at: 9.3751s, do: crash, nodes: [0, 1, 2, 6, 8, 9, 13, 14, 15]}
  - {at: 10.7873s, do: restart, nodes: [0, 1, 2, 6, 8, 9, 13, 14, 15], disk: kept}
  - {at: 10.7883s, do: heal}
cells:
  - {nodes: [4, 8, 10, 11, 12, 13, 14, 15], pps: 863, queue: 100,
     group: {pps: 863, loss: 1, hold: 0s, deaf: []}}
links: [[7, 9, 40], [4, 7, 400], [1, 7, 400], [4, 6, 393], [3, 9, 148], [0, 4, 40], [5, 6, 400], [5, 8, 40], [2, 4, 400], [1, 3, 400], [3, 5, 400], [0, 2, 400], [2, 3, 400], [1, 6, 400]]
---
stand_in: true
faults:
- {at: 5.1905s, until: 10.7817s, do: poser, node: 0}
- {at: 6.7061s, until: 10.7873s, do: failing_syncs, node: 6, every: 1}
- {at: 7.1533s, until: 7.4861s, do: crowded_disk, node: 0, free: 0.2}
- {at: 5.6374s, until: 5.8608s, do: latest_reader, node: 0}
- {at: 4.6972s, do: latest_reader, node: 7}
