# Orders piled up on a full link, on tablets that keep little, so a gap was filled too late.
name: "campaign-301572"
seed: 301572
duration: 1m34.0231s
nodes: 13
radio: {max_links: 4, latency: 0s, jitter: 0s, loss: 0.01, byte_share: 0, connect_time: 50ms, rate_by_range: [[300, 400], [1500, 40]],
  loss_burst: 1, signal: true, signal_noise: 0, scan_loss: 0, clock_drift: 0}
disk: {sync_time: 1ms, capacity_mb: 0}
load:
  - {at: 0s, pps: 300, bytes: [1024, 1024]}
events:
  - {at: 3.8504s, do: corrupt, nodes: [12]}
  - {at: 4.2485s, do: power_loss, nodes: [0, 2, 5, 8]}
  - {at: 4.4396s, do: power_loss, nodes: [1]}
  - {at: 4.6503s, do: corrupt, nodes: [1]}
  - {at: 4.7208s, do: restart, nodes: [1], disk: empty}
  - {at: 6.3705s, do: churn, for: 352.6ms, share: 0.05}
  - {at: 8.158s, do: crash, nodes: [1]}
  - {at: 8.159s, do: restart, nodes: [1], disk: kept}
  - {at: 8.37s, do: crash, nodes: [0]}
  - {at: 8.371s, do: restart, nodes: [0], disk: kept}
  - {at: 9.0161s, do: restart, nodes: [0, 2, 5, 8], disk: kept}
  - {at: 9.0161s, do: restart, nodes: [1], disk: kept}
  - {at: 9.0171s, do: crash, nodes: [0]}
  - {at: 9.0181s, do: restart, nodes: [0], disk: kept}
  - {at: 9.0181s, do: crash, nodes: [8]}
  - {at: 9.0191s, do: restart, nodes: [8], disk: kept}
  - {at: 9.0191s, do: crash, nodes: [8]}
  - {at: 9.0201s, do: restart, nodes: [8], disk: kept}
  - {at: 9.0211s, do: crash, nodes: [1]}
  - {at: 9.0221s, do: restart, nodes: [1], disk: kept}
  - {at: 9.0231s, do: heal}
links: [[5, 12, 196], [0, 12, 400], [0, 6, 400], [3, 6, 377], [3, 9, 400], [8, 9, 40], [4, 8, 235], [1, 4, 400], [1, 7, 400], [7, 10, 400], [10, 11, 400], [2, 11, 40], [3, 7, 205], [4, 5, 400], [3, 12, 40], [0, 7, 400], [1, 12, 400], [1, 9, 400], [0, 10, 40], [8, 11, 40], [9, 11, 400]]
---
stand_in: false
segment_packets: 128
quotas: {0: 2, 1: 2, 2: 6, 3: 3, 4: 2, 5: 6, 6: 3, 7: 2, 8: 2, 9: 3, 10: 2, 11: 2, 12: 6}
faults:
- {at: 5.867s, until: 8.7803s, do: full_disk, node: 12}
- {at: 5.867s, until: 8.7803s, do: failing_writes, node: 2, every: 10}
- {at: 5.867s, until: 8.7803s, do: failing_syncs, node: 12, every: 2}
- {at: 5.867s, until: 8.7803s, do: failing_syncs, node: 10, every: 1}
- {at: 5.867s, until: 8.7803s, do: failing_syncs, node: 1, every: 10}
- {at: 5.867s, until: 8.7803s, do: failing_syncs, node: 0, every: 1}
- {at: 5.867s, until: 8.7803s, do: failing_writes, node: 0, every: 10}
- {at: 5.867s, until: 8.7803s, do: failing_writes, node: 0, every: 10}
- {at: 5.867s, until: 8.7803s, do: full_disk, node: 3}
- {at: 5.867s, until: 8.7803s, do: failing_syncs, node: 8, every: 1}
- {at: 5.867s, until: 8.7803s, do: failing_syncs, node: 2, every: 10}
- {at: 5.867s, until: 8.7803s, do: failing_syncs, node: 12, every: 2}
- {at: 5.867s, until: 8.7803s, do: failing_writes, node: 3, every: 2}
- {at: 6.3357s, do: export, node: 0, stick: 1}
- {at: 8.37s, do: import, node: 0, stick: 1}
- {at: 9.0171s, do: import, node: 0, stick: 1}
- {at: 4.2086s, do: export, node: 0, stick: 1}
- {at: 9.0181s, do: import, node: 8, stick: 1}
- {at: 9.0191s, do: import, node: 8, stick: 1}
- {at: 2.7882s, do: export, node: 0, stick: 1}
- {at: 8.158s, do: import, node: 1, stick: 1}
- {at: 9.0211s, do: import, node: 1, stick: 1}
- {at: 2.3261s, until: 7.3644s, do: frozen_reader, node: 6}
