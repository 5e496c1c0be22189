# Tablets keep under half a second of the stream, so a neighbour sheds what one that is behind still needs.
name: "campaign-50007339"
seed: 50007339
duration: 1m37.5124s
nodes: 6
radio: {max_links: 4, latency: 2ms, jitter: 2ms, loss: 0, byte_share: 0, connect_time: 500ms, rate_by_range: [[300, 400], [1500, 40]],
  loss_burst: 1, signal: true, signal_noise: 0, scan_loss: 0, clock_drift: 0}
disk: {sync_time: 20ms, capacity_mb: 0}
load:
  - {at: 0s, pps: max, bytes: [1, 200]}
events:
  - {at: 3.37525s, do: snapshot, nodes: [1]}
  - {at: 3.4683s, do: power_loss, nodes: [0, 5]}
  - {at: 8.1319s, do: crash, nodes: [3]}
  - {at: 8.6321s, do: crash, nodes: [1]}
  - {at: 8.6449s, do: restart, nodes: [1], disk: old}
  - {at: 8.9328s, do: restart, nodes: [0, 5], disk: kept}
  - {at: 12.4434s, do: crash, nodes: [0]}
  - {at: 12.4444s, do: restart, nodes: [0], disk: kept}
  - {at: 12.5094s, do: restart, nodes: [3], disk: empty}
  - {at: 12.5104s, do: crash, nodes: [0]}
  - {at: 12.5114s, do: restart, nodes: [0], disk: kept}
  - {at: 12.5124s, do: heal}
links: [[0, 3, 400], [3, 4, 400], [0, 1, 400], [2, 3, 400], [4, 5, 400], [1, 3, 400], [0, 4, 400], [2, 4, 400], [1, 5, 400], [2, 5, 400], [0, 5, 400]]
---
stand_in: true
urgent_every: 3
segment_packets: 256
quotas: {0: 3, 1: 2, 2: 6, 3: 2, 4: 2, 5: 2}
faults:
- {at: 341.5ms, until: 3.0325s, do: full_disk, node: 0}
- {at: 10.1415s, until: 10.3052s, do: noise, node: 0}
- {at: 5.5588s, until: 6.6587s, do: failing_syncs, node: 3, every: 10}
- {at: 5.5588s, until: 6.6587s, do: failing_syncs, node: 1, every: 10}
- {at: 5.5588s, until: 6.6587s, do: failing_writes, node: 5, every: 1}
- {at: 5.5588s, until: 6.6587s, do: failing_syncs, node: 5, every: 2}
- {at: 5.5588s, until: 6.6587s, do: failing_writes, node: 5, every: 1}
- {at: 5.5588s, until: 6.6587s, do: full_disk, node: 0}
- {at: 7.5453s, do: export, node: 2, stick: 1}
- {at: 12.4434s, do: import, node: 0, stick: 1}
- {at: 12.5104s, do: import, node: 0, stick: 1}
- {at: 5.299s, until: 7.1246s, do: crowded_disk, node: 4, free: 0.08}
