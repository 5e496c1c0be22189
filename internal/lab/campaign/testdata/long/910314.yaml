# The simulator missed a post that led between two samples.
name: "campaign-910314"
seed: 910314
duration: 36.6267s
nodes: 8
radio: {max_links: 4, latency: 2ms, jitter: 0s, loss: 0.01, byte_share: 0, connect_time: 50ms, rate_by_range: [[300, 400], [1500, 40]],
  loss_burst: 3, signal: true, signal_noise: 0, scan_loss: 0, clock_drift: 0}
disk: {sync_time: 5ms, capacity_mb: 0}
load:
  - {at: 0s, pps: 32, bytes: [1024, 1024]}
events:
  - {at: 4.8038s, do: partition, nodes: [4, 0, 2, 3]}
  - {at: 5.732225s, do: promote, spare: 4}
  - {at: 5.9205s, do: power_loss, nodes: [4]}
  - {at: 6.5422s, do: corrupt, nodes: [1]}
  - {at: 6.7782s, do: restart, nodes: [1], disk: kept}
  - {at: 8.5175s, do: heal}
  - {at: 15.3636s, do: link, a: 0, b: 2, pps: 0, loss: 0.3}
  - {at: 17.6956s, do: partition, nodes: [4, 0, 7, 2]}
  - {at: 17.9639s, do: promote, spare: 4}
  - {at: 18.5946s, do: link, a: 0, b: 2, pps: 400, loss: 0.01}
  - {at: 22.0183s, do: partition, nodes: [5, 6, 1, 0]}
  - {at: 23.0927s, do: partition, nodes: [6, 5, 3, 1]}
  - {at: 23.1866s, do: promote, spare: 5}
  - {at: 23.682s, do: restart, nodes: [4], disk: kept}
  - {at: 23.788475s, do: promote, spare: 6}
  - {at: 25.4664s, do: crash, nodes: [0]}
  - {at: 26.6915s, do: restart, nodes: [0], disk: empty}
  - {at: 26.6915s, do: promote}
  - {at: 26.6915s, do: heal}
  - {at: 26.6925s, do: heal}
  - {at: 32.6925s, do: promote}
links: [[5, 7, 80], [1, 5, 80], [1, 6, 80], [0, 6, 80], [0, 4, 80], [3, 4, 80], [2, 3, 80], [0, 2, 80], [1, 3, 80], [2, 4, 80], [1, 2, 80], [3, 5, 80], [0, 7, 80], [5, 6, 80], [4, 7, 80]]
---
stand_in: true
faults:
- {at: 23.682s, do: latest_reader, node: 4}
- {at: 15.1736s, until: 15.487s, do: full_disk, node: 7}
- {at: 9.9667s, do: cut_file, node: 1, free: 0.8190828323618567, places: [1.8898836713690443]}
- {at: 19.0187s, until: 26.6915s, do: dead_disk, node: 3}
- {at: 9.732225s, do: retry_old, node: 0}
- {at: 13.732225s, do: retry_old, node: 0}
- {at: 12.5175s, do: retry_old, node: 0}
- {at: 16.5175s, do: retry_old, node: 0}
- {at: 21.9639s, do: retry_old, node: 0}
- {at: 25.9639s, do: retry_old, node: 0}
- {at: 27.1866s, do: retry_old, node: 0}
- {at: 31.1866s, do: retry_old, node: 0}
- {at: 27.788475s, do: retry_old, node: 0}
- {at: 31.788475s, do: retry_old, node: 0}
- {at: 30.6915s, do: retry_old, node: 0}
- {at: 34.6915s, do: retry_old, node: 0}
- {at: 30.6915s, do: retry_old, node: 0}
- {at: 34.6915s, do: retry_old, node: 0}
- {at: 30.6925s, do: retry_old, node: 0}
- {at: 34.6925s, do: retry_old, node: 0}
