name: "campaign-4611686018527393390"
seed: 100005486
duration: 25.225s
nodes: 15
radio: {max_links: 4, latency: 2ms, jitter: 2ms, loss: 0, byte_share: 0, connect_time: 500ms, rate_by_range: [[300, 400], [1500, 40]],
  loss_burst: 1, signal: true, signal_noise: 0, scan_loss: 0, clock_drift: 0}
disk: {sync_time: 50ms, capacity_mb: 0}
load:
  - {at: 0s, pps: 2, bytes: [1024, 1024]}
events:
  - {at: 942.1ms, do: power_loss, nodes: [0]}
  - {at: 942.1ms, do: power_loss, nodes: [1]}
  - {at: 942.1ms, do: power_loss, nodes: [2]}
  - {at: 942.1ms, do: power_loss, nodes: [3]}
  - {at: 942.1ms, do: power_loss, nodes: [4]}
  - {at: 942.1ms, do: power_loss, nodes: [5]}
  - {at: 942.1ms, do: power_loss, nodes: [6]}
  - {at: 942.1ms, do: power_loss, nodes: [7]}
  - {at: 942.1ms, do: power_loss, nodes: [8]}
  - {at: 942.1ms, do: power_loss, nodes: [9]}
  - {at: 942.1ms, do: power_loss, nodes: [10]}
  - {at: 942.1ms, do: power_loss, nodes: [11]}
  - {at: 942.1ms, do: power_loss, nodes: [12]}
  - {at: 942.1ms, do: power_loss, nodes: [13]}
  - {at: 942.1ms, do: power_loss, nodes: [14]}
  - {at: 952.9ms, do: restart, nodes: [5], disk: kept}
  - {at: 963ms, do: restart, nodes: [0], disk: kept}
  - {at: 982.5ms, do: restart, nodes: [2], disk: kept}
  - {at: 994.9ms, do: restart, nodes: [4], disk: kept}
  - {at: 1.073s, do: restart, nodes: [3], disk: kept}
  - {at: 1.1478s, do: restart, nodes: [1], disk: kept}
  - {at: 1.1478s, do: restart, nodes: [6], disk: kept}
  - {at: 1.1478s, do: restart, nodes: [7], disk: kept}
  - {at: 1.1478s, do: restart, nodes: [8], disk: kept}
  - {at: 1.1478s, do: restart, nodes: [9], disk: kept}
  - {at: 1.1478s, do: restart, nodes: [10], disk: kept}
  - {at: 1.1478s, do: restart, nodes: [11], disk: kept}
  - {at: 1.1478s, do: restart, nodes: [12], disk: kept}
  - {at: 1.1478s, do: restart, nodes: [13], disk: kept}
  - {at: 1.1478s, do: restart, nodes: [14], disk: kept}
  - {at: 2.0811s, do: partition, nodes: [14, 11, 3, 9, 12, 5, 10]}
  - {at: 2.2454s, do: partition, nodes: [13, 6, 4, 0, 2, 8, 1]}
  - {at: 2.456125s, do: promote, spare: 14}
  - {at: 2.735675s, do: power_loss, nodes: [12]}
  - {at: 4.24815s, do: promote, spare: 13}
  - {at: 10.2564s, do: heal}
  - {at: 10.632s, do: partition, nodes: [1, 8, 2]}
  - {at: 10.9427s, do: restart, nodes: [12], disk: kept}
  - {at: 14.2168s, do: crash, nodes: [2]}
  - {at: 14.2178s, do: heal}
  - {at: 20.2178s, do: promote}
links: [[0, 6, 400], [6, 13, 315], [4, 13, 400], [2, 4, 279], [2, 8, 400], [1, 8, 400], [1, 7, 57], [7, 10, 400], [5, 10, 400], [5, 12, 40], [9, 12, 329], [3, 9, 400], [3, 11, 127], [11, 14, 40]]
---
stand_in: true
urgent_every: 50
faults:
- {at: 10.9427s, do: latest_reader, node: 12}
- {at: 6.3323s, until: 14.2158s, do: latest_reader, node: 8}
- {at: 1.6746s, until: 4.0727s, do: frozen_reader, node: 0}
- {at: 10.1732s, until: 14.2158s, do: failing_syncs, node: 7, every: 1}
- {at: 10.1732s, until: 14.2158s, do: failing_writes, node: 0, every: 2}
- {at: 10.1732s, until: 14.2158s, do: full_disk, node: 14}
- {at: 10.1732s, until: 14.2158s, do: full_disk, node: 9}
- {at: 10.1732s, until: 14.2158s, do: failing_writes, node: 8, every: 1}
- {at: 10.1732s, until: 14.2158s, do: failing_syncs, node: 14, every: 10}
- {at: 10.1732s, until: 14.2158s, do: full_disk, node: 0}
- {at: 10.1732s, until: 14.2158s, do: full_disk, node: 0}
- {at: 10.1732s, until: 14.2158s, do: failing_writes, node: 8, every: 10}
- {at: 10.1732s, until: 14.2158s, do: failing_syncs, node: 8, every: 1}
- {at: 10.1732s, until: 14.2158s, do: failing_syncs, node: 6, every: 10}
- {at: 10.1732s, until: 14.2158s, do: failing_writes, node: 0, every: 1}
- {at: 10.1732s, until: 14.2158s, do: failing_writes, node: 13, every: 1}
- {at: 10.1732s, until: 14.2158s, do: full_disk, node: 0}
- {at: 10.1732s, until: 14.2158s, do: full_disk, node: 12}
- {at: 10.633s, do: usurp, node: 2}
- {at: 10.632s, do: revoke, node: 2}
- {at: 14.2168s, do: revoke, node: 2}
- {at: 6.456125s, do: retry_old, node: 0}
- {at: 10.456125s, do: retry_old, node: 0}
- {at: 8.24815s, do: retry_old, node: 0}
- {at: 12.24815s, do: retry_old, node: 0}
- {at: 14.2564s, do: retry_old, node: 0}
- {at: 18.2564s, do: retry_old, node: 0}
- {at: 18.2178s, do: retry_old, node: 0}
- {at: 22.2178s, do: retry_old, node: 0}
- {at: 24.2178s, do: retry_old, node: 0}
