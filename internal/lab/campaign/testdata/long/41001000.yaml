# The checker counted on a copy that a fault had taken from the only disk in reach.
name: "campaign-41001000"
seed: 41001000
duration: 18.3451s
nodes: 7
radio: {max_links: 4, latency: 2ms, jitter: 2ms, loss: 0.01, byte_share: 0, connect_time: 500ms, rate_by_range: [[300, 400], [1500, 40]],
  loss_burst: 1, signal: true, signal_noise: 0, scan_loss: 0, clock_drift: 0}
disk: {sync_time: 50ms, capacity_mb: 0}
load:
  - {at: 0s, pps: 100, bytes: [1024, 1024]}
  - {at: 4.7629s, pps: max, bytes: [1024, 1024]}
events:
  - {at: 183.85ms, do: snapshot, nodes: [0]}
  - {at: 378.1ms, do: power_loss, nodes: [0]}
  - {at: 606.7ms, do: restart, nodes: [0], disk: old}
  - {at: 1.4977s, do: promote}
  - {at: 2.0367s, do: link, a: 0, b: 5, pps: 225, loss: 0}
  - {at: 2.0583s, do: link, a: 0, b: 5, pps: 400, loss: 0.01}
  - {at: 2.3006s, do: partition, nodes: [6, 2, 3]}
  - {at: 2.8774s, do: link, a: 2, b: 6, pps: 40, loss: 0.7}
  - {at: 3.1738s, do: link, a: 2, b: 6, pps: 400, loss: 0.01}
  - {at: 4.421275s, do: promote, spare: 6}
  - {at: 5.7268s, do: crash, nodes: [0, 1]}
  - {at: 6.6753s, do: partition, nodes: [2, 6, 3]}
  - {at: 6.8311s, do: partition, nodes: [0, 5]}
  - {at: 7.14s, do: partition, nodes: [4, 5, 0]}
  - {at: 7.7023s, do: promote, spare: 2}
  - {at: 8.050825s, do: promote, spare: 4}
  - {at: 8.2348s, do: partition, nodes: [2, 6, 3]}
  - {at: 8.3867s, do: partition, nodes: [2]}
  - {at: 8.5019s, do: restart, nodes: [0, 1], disk: kept}
  - {at: 8.5623s, do: heal}
  - {at: 8.871925s, do: promote, spare: 2}
  - {at: 10.7833s, do: heal}
  - {at: 10.7843s, do: crash, nodes: [5]}
  - {at: 10.7853s, do: heal}
  - {at: 16.7853s, do: promote}
links: [[1, 4, 400], [4, 5, 400], [0, 5, 40], [0, 3, 40], [3, 6, 400], [2, 6, 400]]
---
stand_in: true
segment_packets: 256
quotas: {0: 2, 1: 2, 2: 6, 3: 2, 4: 3, 6: 2}
faults:
- {at: 7.1693s, until: 7.242s, do: latest_reader, node: 3}
- {at: 6.8321s, do: usurp, node: 5}
- {at: 6.8311s, do: revoke, node: 5}
- {at: 10.7843s, do: revoke, node: 5}
- {at: 4.7387s, do: latest_reader, node: 3}
- {at: 6.9684s, until: 10.7843s, do: failing_reads, node: 4, every: 1}
- {at: 1.6704s, until: 7.1726s, do: failing_opens, node: 1, every: 10}
- {at: 4.1558s, do: cut_file, node: 0, places: [0.08408891236314764]}
- {at: 5.4977s, do: retry_old, node: 0}
- {at: 9.4977s, do: retry_old, node: 0}
- {at: 8.421275s, do: retry_old, node: 0}
- {at: 12.421275s, do: retry_old, node: 0}
- {at: 11.7023s, do: retry_old, node: 0}
- {at: 15.7023s, do: retry_old, node: 0}
- {at: 12.050825s, do: retry_old, node: 0}
- {at: 16.050825s, do: retry_old, node: 0}
- {at: 12.5623s, do: retry_old, node: 0}
- {at: 16.5623s, do: retry_old, node: 0}
- {at: 12.871925s, do: retry_old, node: 0}
- {at: 16.871925s, do: retry_old, node: 0}
- {at: 14.7833s, do: retry_old, node: 0}
- {at: 14.7853s, do: retry_old, node: 0}
