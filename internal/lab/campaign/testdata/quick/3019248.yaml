# The checker wanted stranded updates delivered where no post could publish them again.
name: "campaign-3019248"
seed: 3019248
duration: 42.0659s
nodes: 7
radio: {max_links: 4, latency: 2ms, jitter: 20ms, loss: 0.01, byte_share: 0, connect_time: 500ms, rate_by_range: [[300, 400], [1500, 40]],
  loss_burst: 1, signal: true, signal_noise: 0, scan_loss: 0, clock_drift: 0}
disk: {sync_time: 5ms, capacity_mb: 0}
load:
  - {at: 0s, pps: 20, bytes: [1024, 1024]}
  - {at: 33.8168s, pps: 0, bytes: [1024, 1024]}
events:
  - {at: 1.8407s, do: partition, nodes: [4, 2, 0]}
  - {at: 2.48915s, do: promote, spare: 4}
  - {at: 4.4345s, do: heal}
  - {at: 8.5219s, do: crash, nodes: [0]}
  - {at: 8.7473s, do: restart, nodes: [0], disk: empty}
  - {at: 9.7805s, do: partition, nodes: [6, 3, 1]}
  - {at: 10.894625s, do: promote, spare: 6}
  - {at: 13.4206s, do: partition, nodes: [4, 2, 0]}
  - {at: 13.889125s, do: promote, spare: 4}
  - {at: 18.2504s, do: partition, nodes: [2]}
  - {at: 18.5138s, do: heal}
  - {at: 25.2057s, do: crash, nodes: [0]}
  - {at: 25.4018s, do: link, a: 0, b: 4, pps: 0, loss: 0}
  - {at: 25.6268s, do: link, a: 0, b: 4, pps: 295, loss: 0.01}
  - {at: 26.7528s, do: promote, spare: 6}
  - {at: 28.2999s, do: restart, nodes: [0], disk: kept}
  - {at: 28.3009s, do: crash, nodes: [3]}
  - {at: 28.3019s, do: heal}
  - {at: 34.3019s, do: promote}
links: [[0, 3, 400], [3, 6, 40], [0, 4, 400], [0, 5, 40], [2, 4, 173], [1, 3, 400]]
---
stand_in: true
faults:
- {at: 21.5399s, until: 21.9258s, do: failing_syncs, node: 0, every: 10}
- {at: 7.7897s, until: 9.4204s, do: failing_syncs, node: 4, every: 1}
- {at: 7.7897s, until: 9.4204s, do: failing_writes, node: 4, every: 10}
- {at: 7.7897s, until: 9.4204s, do: failing_writes, node: 4, every: 2}
- {at: 7.7897s, until: 9.4204s, do: failing_syncs, node: 0, every: 1}
- {at: 7.7897s, until: 9.4204s, do: failing_writes, node: 2, every: 1}
- {at: 7.7897s, until: 9.4204s, do: failing_writes, node: 0, every: 1}
- {at: 7.7897s, until: 9.4204s, do: full_disk, node: 1}
- {at: 23.9384s, do: revoke, node: 3}
- {at: 28.3009s, do: revoke, node: 3}
