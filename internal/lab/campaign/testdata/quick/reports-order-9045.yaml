name: "campaign-9045"
seed: 9045
duration: 25.9532s
nodes: 8
radio: {max_links: 4, latency: 0s, jitter: 0s, loss: 0, byte_share: 0, connect_time: 500ms, rate_by_range: [[300, 400], [1500, 40]],
  loss_burst: 1, signal: true, signal_noise: 0, scan_loss: 0, clock_drift: 0}
disk: {sync_time: 5ms, capacity_mb: 0}
load:
  - {at: 0s, pps: 30, bytes: [1000, 1050]}
  - {at: 19.5284s, pps: 200, feed: "generated"}
reports:
  - {at: 0s, every: 3s, until: 25.9532s, bytes: 60, urgent: false, subject: "at"}
  - {at: 0s, every: 700ms, until: 25.9532s, bytes: 200, urgent: false, nodes: [0, 7, 1]}
  - {at: 0s, every: 700ms, until: 25.9532s, bytes: 200, urgent: false, nodes: [2, 6, 7]}
  - {at: 0s, every: 3s, until: 25.9532s, bytes: 40, urgent: true, nodes: [0]}
  - {at: 0s, every: 10s, until: 25.9532s, bytes: 20000, urgent: false, nodes: [0]}
events:
  - {at: 1.105025s, do: crash, nodes: [5]}
  - {at: 4.3524s, do: partition, nodes: [5, 7, 4, 6]}
  - {at: 4.4201s, do: restart, nodes: [5], disk: kept}
  - {at: 10.74645s, do: promote, spare: 5}
  - {at: 15.1801s, do: partition, nodes: [0, 1, 3, 5, 6]}
  - {at: 15.5629s, do: heal}
  - {at: 17.1405s, do: heal}
  - {at: 21.8004s, do: link, a: 0, b: 2, pps: 0, loss: 0.7}
  - {at: 21.9566s, do: link, a: 0, b: 2, pps: 400, loss: 0}
  - {at: 24.7701s, do: crash, nodes: [1]}
  - {at: 24.7711s, do: heal}
links: [[2, 3, 80], [1, 3, 80], [1, 5, 80], [3, 6, 80], [5, 7, 80], [0, 7, 80], [4, 5, 80], [3, 4, 80], [4, 6, 80], [0, 1, 80], [0, 6, 80], [0, 2, 80], [2, 5, 80], [1, 7, 80], [6, 7, 80]]
---
stand_in: false
faults:
- {at: 1.873s, do: read_only_disk, node: 7}
- {at: 33.8ms, until: 471.2ms, do: failing_writes, node: 6, every: 1}
- {at: 21.0228s, until: 21.5002s, do: full_disk, node: 1}
- {at: 20.3878s, do: latest_reader, node: 6}
- {at: 4.4201s, until: 15.9044s, do: latest_reader, node: 5}
- {at: 4.3524s, do: reuse_key, node: 0}
- {at: 8.6151s, do: reuse_key_at_next_post, node: 0}
- {at: 17.1405s, do: reuse_key, node: 0}
- {at: 352.2ms, do: revoke, node: 1}
- {at: 24.7701s, do: revoke, node: 1}
- {at: 14.74645s, do: retry_old, node: 0}
- {at: 18.74645s, do: retry_old, node: 0}
- {at: 19.5629s, do: retry_old, node: 0}
- {at: 23.5629s, do: retry_old, node: 0}
- {at: 21.1405s, do: retry_old, node: 0}
- {at: 25.1405s, do: retry_old, node: 0}
