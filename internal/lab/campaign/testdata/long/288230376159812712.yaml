# A post was promoted behind a slow link, and published nothing until it had fetched the log.
name: "campaign-288230376159812712"
seed: 288230376159812712
duration: 1m1.7631s
nodes: 8
radio: {max_links: 4, latency: 2ms, jitter: 2ms, loss: 0.01, byte_share: 0, connect_time: 500ms, rate_by_range: [[300, 400], [1500, 40]],
  loss_burst: 1, signal: true, signal_noise: 0, scan_loss: 0, clock_drift: 0}
disk: {sync_time: 20ms, capacity_mb: 0}
load:
  - {at: 0s, pps: max, bytes: [2000, 20000]}
  - {at: 19.5634s, pps: 205, bytes: [1, 3000]}
reports:
  - {at: 7.2686s, every: 0s, until: 50.7448s, bytes: 3000, urgent: false, nodes: [4, 7, 1]}
  - {at: 23.6555s, every: 27.7293s, until: 50.7448s, bytes: 60, urgent: false, subject: "sos", nodes: [4]}
  - {at: 7.2665s, every: 8.9651s, until: 50.7448s, bytes: 60, urgent: false, subject: "sos", nodes: [2]}
  - {at: 7.642s, every: 24.5419s, until: 50.7448s, bytes: 60, urgent: false, subject: "sos", nodes: [5, 3, 6]}
  - {at: 7.2649s, every: 8.2868s, until: 50.7448s, bytes: 100, urgent: true, subject: "sos", nodes: [6, 7, 3]}
  - {at: 21.1807s, every: 5.3381s, until: 50.7448s, bytes: 100, urgent: true, subject: "sos", nodes: [5, 1, 6]}
events:
  - {at: 7.2104s, do: pause, nodes: [0]}
  - {at: 12.2277s, do: partition, nodes: [0]}
  - {at: 12.2711s, do: heal}
  - {at: 14.1356s, do: partition, nodes: [1, 5, 6, 3]}
  - {at: 14.5722s, do: promote, spare: 1}
  - {at: 15.882s, do: heal}
  - {at: 27.6865s, do: partition, nodes: [0]}
  - {at: 30.2991s, do: corrupt, nodes: [0]}
  - {at: 30.3827s, do: restart, nodes: [0], disk: kept}
  - {at: 31.2711s, do: heal}
  - {at: 32.7113s, do: power_loss, nodes: [0]}
  - {at: 32.7113s, do: power_loss, nodes: [1]}
  - {at: 32.7113s, do: power_loss, nodes: [2]}
  - {at: 32.7113s, do: power_loss, nodes: [3]}
  - {at: 32.7113s, do: power_loss, nodes: [4]}
  - {at: 32.7113s, do: power_loss, nodes: [5]}
  - {at: 32.7113s, do: power_loss, nodes: [6]}
  - {at: 32.7113s, do: power_loss, nodes: [7]}
  - {at: 32.7517s, do: restart, nodes: [0], disk: kept}
  - {at: 32.7738s, do: restart, nodes: [4], disk: kept}
  - {at: 32.8701s, do: restart, nodes: [3], disk: kept}
  - {at: 32.907s, do: restart, nodes: [5], disk: kept}
  - {at: 32.9307s, do: restart, nodes: [6], disk: kept}
  - {at: 32.993s, do: restart, nodes: [1], disk: kept}
  - {at: 32.993s, do: restart, nodes: [2], disk: kept}
  - {at: 32.993s, do: restart, nodes: [7], disk: kept}
  - {at: 34.045s, do: partition, nodes: [5, 1, 6, 3]}
  - {at: 36.8376s, do: link, a: 1, b: 5, pps: 206, loss: 0}
  - {at: 37.012425s, do: promote, spare: 5}
  - {at: 37.0737s, do: link, a: 1, b: 5, pps: 400, loss: 0.01}
  - {at: 39.605s, do: partition, nodes: [4, 7, 2, 5]}
  - {at: 40.560775s, do: promote, spare: 4}
  - {at: 41.9098s, do: partition, nodes: [0, 6, 2, 5]}
  - {at: 42.711125s, do: promote, spare: 0}
  - {at: 43.4281s, do: heal}
  - {at: 45.1151s, do: heal}
  - {at: 46.0848s, do: crash, nodes: [0, 1, 3, 6, 7]}
  - {at: 50.7448s, do: resume, nodes: [0]}
  - {at: 50.7448s, do: restart, nodes: [0, 1, 3, 6, 7], disk: kept}
  - {at: 50.7458s, do: heal}
  - {at: 56.7458s, do: promote}
links: [[2, 5, 40], [2, 6, 400], [2, 4, 400], [4, 7, 400], [0, 6, 53], [3, 6, 224], [1, 5, 400], [5, 6, 400]]
---
stand_in: true
faults:
- {at: 22.9081s, until: 25.305s, do: failing_writes, node: 4, every: 1}
- {at: 35.727s, do: rot, node: 1, places: [0.9246388529326085, 0.673719183055912, 0.2071127826553587]}
- {at: 21.9228s, until: 22.3451s, do: failing_opens, node: 0, every: 2}
- {at: 1.3584s, until: 1.7987s, do: failing_reads, node: 0, every: 2}
- {at: 6.3761s, until: 6.8342s, do: dead_disk, node: 0}
- {at: 18.5722s, do: retry_old, node: 0}
- {at: 22.5722s, do: retry_old, node: 0}
- {at: 19.882s, do: retry_old, node: 0}
- {at: 23.882s, do: retry_old, node: 0}
- {at: 35.2711s, do: retry_old, node: 0}
- {at: 39.2711s, do: retry_old, node: 0}
- {at: 41.012425s, do: retry_old, node: 0}
- {at: 45.012425s, do: retry_old, node: 0}
- {at: 44.560775s, do: retry_old, node: 0}
- {at: 48.560775s, do: retry_old, node: 0}
- {at: 46.711125s, do: retry_old, node: 0}
- {at: 50.711125s, do: retry_old, node: 0}
- {at: 47.4281s, do: retry_old, node: 0}
- {at: 51.4281s, do: retry_old, node: 0}
- {at: 49.1151s, do: retry_old, node: 0}
- {at: 53.1151s, do: retry_old, node: 0}
- {at: 54.7458s, do: retry_old, node: 0}
- {at: 58.7458s, do: retry_old, node: 0}
- {at: 1m0.7458s, do: retry_old, node: 0}
