# A folder whose packets and mark were both deleted was read as empty.
name: "campaign-4611686018428298033"
seed: 910129
duration: 23.9816s
nodes: 7
radio: {max_links: 4, latency: 0s, jitter: 5ms, loss: 0.05, byte_share: 0, connect_time: 50ms, rate_by_range: [[300, 400], [1500, 40]],
  loss_burst: 3, signal: true, signal_noise: 0, scan_loss: 0, clock_drift: 0}
disk: {sync_time: 5ms, capacity_mb: 0}
load:
  - {at: 0s, pps: 4, bytes: [1024, 1024]}
  - {at: 11.047s, pps: 0, bytes: [1024, 1024]}
events:
  - {at: 10.7403s, do: churn, for: 416.1ms, share: 0.5}
  - {at: 14.2827s, do: partition, nodes: [6]}
  - {at: 14.2983s, do: heal}
  - {at: 19.7012s, do: heal}
links: [[2, 6, 400], [0, 6, 400], [1, 2, 400], [2, 5, 40], [4, 6, 40], [1, 3, 141], [2, 3, 400]]
---
stand_in: true
faults:
- {at: 9.1361s, until: 15.8174s, do: full_disk, node: 6}
- {at: 1.6897s, until: 1.9236s, do: latest_reader, node: 0}
- {at: 6.8376s, until: 10.1221s, do: failing_opens, node: 0, every: 10}
- {at: 14.4567s, until: 19.7002s, do: failing_reads, node: 6, every: 10}
- {at: 17.6531s, do: cut_file, node: 0, places: [0.964405113238356]}
