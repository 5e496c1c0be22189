# A tablet that had shed the start of an order fetched it only to answer, and was listed before any reader could have it.
name: "campaign-288230376159811896"
seed: 288230376159811896
duration: 1m2.2932s
nodes: 13
radio: {max_links: 4, latency: 2ms, jitter: 20ms, loss: 0.1, byte_share: 0, connect_time: 50ms, rate_by_range: [[300, 400], [1500, 40]],
  loss_burst: 1, signal: true, signal_noise: 0, scan_loss: 0, clock_drift: 0}
disk: {sync_time: 5ms, capacity_mb: 0}
load:
  - {at: 0s, pps: 100, bytes: [1024, 1024]}
  - {at: 7.1012s, pps: 20, bytes: [1024, 1024]}
  - {at: 37.3544s, pps: 20, bytes: [1024, 1024]}
  - {at: 47.1664s, pps: 100, bytes: [1024, 1024]}
reports:
  - {at: 9.8632s, every: 0s, until: 59.2799s, bytes: 3000, urgent: false, nodes: [3]}
  - {at: 2.9883s, every: 20ms, until: 5.9883s, bytes: 1000, urgent: true, nodes: [6]}
  - {at: 20.1311s, every: 5.8527s, until: 59.2799s, bytes: 100, urgent: true, subject: "sos", nodes: [11]}
events:
  - {at: 51.55ms, do: snapshot, nodes: [0]}
  - {at: 146.3ms, do: crash, nodes: [0]}
  - {at: 353.8ms, do: restart, nodes: [0], disk: old}
  - {at: 2.2884s, do: promote}
  - {at: 9.797s, do: partition, nodes: [2, 5, 8, 12, 3, 6, 1]}
  - {at: 59.2809s, do: heal}
links: [[3, 12, 40], [0, 3, 159], [0, 10, 400], [7, 10, 400], [4, 7, 400], [4, 5, 40], [5, 8, 40], [8, 11, 40], [9, 11, 400], [6, 9, 40], [1, 6, 40], [1, 2, 400], [3, 5, 400], [1, 10, 40], [9, 10, 400], [5, 9, 40], [6, 7, 40], [11, 12, 183], [3, 6, 40]]
---
stand_in: true
urgent_every: 50
segment_packets: 256
quotas: {1: 2, 3: 2, 4: 2, 5: 6, 6: 3, 7: 2, 8: 2, 9: 2, 11: 2}
faults:
- {at: 31.77s, until: 34.8493s, do: full_disk, node: 7}
- {at: 31.77s, until: 34.8493s, do: failing_writes, node: 5, every: 1}
- {at: 31.77s, until: 34.8493s, do: failing_writes, node: 4, every: 1}
- {at: 31.77s, until: 34.8493s, do: full_disk, node: 0}
- {at: 31.77s, until: 34.8493s, do: failing_syncs, node: 0, every: 10}
- {at: 31.77s, until: 34.8493s, do: failing_writes, node: 11, every: 10}
- {at: 31.77s, until: 34.8493s, do: full_disk, node: 9}
- {at: 31.77s, until: 34.8493s, do: failing_syncs, node: 8, every: 2}
- {at: 31.77s, until: 34.8493s, do: failing_syncs, node: 0, every: 2}
- {at: 31.77s, until: 34.8493s, do: failing_writes, node: 0, every: 1}
- {at: 31.77s, until: 34.8493s, do: failing_writes, node: 0, every: 10}
- {at: 31.77s, until: 34.8493s, do: failing_writes, node: 12, every: 10}
- {at: 31.77s, until: 34.8493s, do: failing_writes, node: 1, every: 2}
- {at: 16.1599s, until: 17.872s, do: crowded_disk, node: 0, free: 0.5}
- {at: 25.8779s, do: cut_file, node: 8, places: [0.32041773527272643]}
- {at: 6.2884s, do: retry_old, node: 0}
- {at: 10.2884s, do: retry_old, node: 0}
