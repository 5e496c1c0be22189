# A tablet with a read-only card could not put its gap before the stream.
name: "campaign-8019306"
seed: 8019306
duration: 1m43.9056s
nodes: 6
radio: {max_links: 4, latency: 20ms, jitter: 2ms, loss: 0.1, byte_share: 0, connect_time: 500ms, rate_by_range: [[300, 400], [1500, 40]],
  loss_burst: 1, signal: true, signal_noise: 0, scan_loss: 0, clock_drift: 0}
disk: {sync_time: 20ms, capacity_mb: 0}
load:
  - {at: 0s, pps: 200, feed: "generated-mixed"}
  - {at: 12.3219s, pps: max, bytes: [2000, 20000]}
events:
  - {at: 5.3027s, do: pause, nodes: [0]}
  - {at: 5.5307s, do: power_loss, nodes: [0]}
  - {at: 5.7576s, do: restart, nodes: [0], disk: empty}
  - {at: 6.6655s, do: promote}
  - {at: 9.8613s, do: partition, nodes: [4]}
  - {at: 10.0094s, do: link, a: 1, b: 5, pps: 40, loss: 0}
  - {at: 10.1702s, do: link, a: 1, b: 5, pps: 40, loss: 0.1}
  - {at: 13.7554s, do: heal}
  - {at: 16.7111s, do: power_loss, nodes: [0]}
  - {at: 16.7111s, do: power_loss, nodes: [1]}
  - {at: 16.7111s, do: power_loss, nodes: [2]}
  - {at: 16.7111s, do: power_loss, nodes: [3]}
  - {at: 16.7111s, do: power_loss, nodes: [4]}
  - {at: 16.7111s, do: power_loss, nodes: [5]}
  - {at: 16.8953s, do: resume, nodes: [0]}
  - {at: 17.0525s, do: restart, nodes: [4], disk: kept}
  - {at: 17.4962s, do: restart, nodes: [1], disk: kept}
  - {at: 18.0329s, do: restart, nodes: [5], disk: kept}
  - {at: 18.5782s, do: restart, nodes: [0], disk: kept}
  - {at: 18.9046s, do: restart, nodes: [2], disk: kept}
  - {at: 18.9046s, do: restart, nodes: [3], disk: kept}
  - {at: 18.9056s, do: heal}
links: [[3, 5, 80], [1, 3, 80], [1, 2, 80], [3, 4, 80], [0, 3, 80], [2, 4, 80], [0, 1, 80], [1, 5, 80]]
---
stand_in: true
segment_packets: 128
quotas: {0: 2, 1: 2, 3: 2, 4: 3, 5: 3}
faults:
- {at: 4.6177s, do: read_only_disk, node: 5}
- {at: 14.6271s, until: 18.2344s, do: one_way, node: 3, peer: 1}
- {at: 13.4953s, until: 18.9046s, do: failing_syncs, node: 0, every: 10}
- {at: 13.4953s, until: 18.9046s, do: full_disk, node: 1}
- {at: 13.4953s, until: 18.9046s, do: failing_syncs, node: 0, every: 10}
- {at: 13.4953s, until: 18.9046s, do: full_disk, node: 0}
- {at: 13.4953s, until: 18.9046s, do: full_disk, node: 5}
- {at: 13.4953s, until: 18.9046s, do: failing_writes, node: 1, every: 2}
- {at: 5.9241s, until: 9.3248s, do: frozen_reader, node: 0}
