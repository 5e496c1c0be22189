name: "campaign-2305843009305695778"
seed: 2305843009305695778
duration: 1m58.1773s
nodes: 17
radio: {max_links: 5, latency: 2ms, jitter: 20ms, loss: 0.01, byte_share: 0.966, connect_time: 500ms, rate_by_range: [[300, 400], [1500, 40]],
  loss_burst: 1, signal: true, signal_noise: 0, scan_loss: 0, clock_drift: 0}
disk: {sync_time: 5ms, capacity_mb: 0}
load:
  - {at: 0s, pps: 100, bytes: [1024, 1024]}
  - {at: 7.3525s, pps: 300, bytes: [1024, 1024]}
  - {at: 10.9733s, pps: 100, bytes: [1024, 1024]}
events:
  - {at: 647.3ms, do: partition, nodes: [16]}
  - {at: 2.71185s, do: promote, spare: 16}
  - {at: 8.9055s, do: heal}
  - {at: 10.0914s, do: partition, nodes: [9, 7]}
  - {at: 25.0219s, do: partition, nodes: [1, 4, 5, 3, 2, 0, 6, 7]}
  - {at: 25.56025s, do: promote, spare: 1}
  - {at: 27.1753s, do: heal}
  - {at: 27.1763s, do: crash, nodes: [7]}
  - {at: 27.1773s, do: heal}
  - {at: 33.1773s, do: promote}
cells:
  - {nodes: [3, 6, 8, 9, 10, 11, 12, 13, 14, 15, 16], pps: 863, queue: 100,
     group: {pps: 43.15, loss: 0.3, hold: 100ms, deaf: [16]}}
links: [[0, 2, 80], [2, 7, 80], [3, 7, 80], [3, 5, 80], [4, 5, 80], [1, 4, 80], [1, 6, 80], [3, 4, 80], [2, 6, 80], [0, 6, 80], [3, 6, 80], [2, 5, 80], [4, 7, 80], [0, 5, 80], [0, 7, 80]]
---
stand_in: false
urgent_every: 50
faults:
- {at: 10.3354s, until: 19.0125s, do: poser, node: 0}
- {at: 1.308s, until: 1.7305s, do: frozen_reader, node: 2}
- {at: 4.2958s, until: 4.4008s, do: failing_syncs, node: 0, every: 2}
- {at: 2.2827s, until: 5.1105s, do: full_disk, node: 11}
- {at: 2.2827s, until: 5.1105s, do: failing_writes, node: 0, every: 10}
- {at: 2.2827s, until: 5.1105s, do: full_disk, node: 5}
- {at: 2.2827s, until: 5.1105s, do: full_disk, node: 10}
- {at: 2.2827s, until: 5.1105s, do: full_disk, node: 8}
- {at: 2.2827s, until: 5.1105s, do: full_disk, node: 0}
- {at: 2.2827s, until: 5.1105s, do: failing_writes, node: 12, every: 1}
- {at: 2.2827s, until: 5.1105s, do: failing_writes, node: 9, every: 2}
- {at: 2.2827s, until: 5.1105s, do: failing_writes, node: 0, every: 10}
- {at: 2.2827s, until: 5.1105s, do: full_disk, node: 12}
- {at: 2.2827s, until: 5.1105s, do: failing_writes, node: 12, every: 10}
- {at: 2.2827s, until: 5.1105s, do: full_disk, node: 0}
- {at: 2.2827s, until: 5.1105s, do: full_disk, node: 16}
- {at: 2.2827s, until: 5.1105s, do: failing_syncs, node: 8, every: 10}
- {at: 2.2827s, until: 5.1105s, do: full_disk, node: 15}
- {at: 2.2827s, until: 5.1105s, do: failing_syncs, node: 0, every: 2}
- {at: 2.2827s, until: 5.1105s, do: failing_writes, node: 0, every: 1}
- {at: 10.0924s, do: usurp, node: 7}
- {at: 10.0914s, do: revoke, node: 7}
- {at: 27.1763s, do: revoke, node: 7}
- {at: 23.1967s, do: cut_file, node: 5, free: 0.12476400668246823, places: [0.3288360985081835]}
- {at: 6.71185s, do: retry_old, node: 0}
- {at: 10.71185s, do: retry_old, node: 0}
- {at: 12.9055s, do: retry_old, node: 0}
- {at: 16.9055s, do: retry_old, node: 0}
- {at: 29.56025s, do: retry_old, node: 0}
- {at: 33.56025s, do: retry_old, node: 0}
- {at: 31.1753s, do: retry_old, node: 0}
- {at: 35.1753s, do: retry_old, node: 0}
- {at: 31.1773s, do: retry_old, node: 0}
- {at: 35.1773s, do: retry_old, node: 0}
- {at: 37.1773s, do: retry_old, node: 0}
- {at: 41.1773s, do: retry_old, node: 0}
