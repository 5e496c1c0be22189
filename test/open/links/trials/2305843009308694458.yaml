name: "campaign-2305843009308694458"
seed: 2305843009308694458
duration: 23.5132s
nodes: 15
radio: {max_links: 5, latency: 2ms, jitter: 20ms, loss: 0, byte_share: 0.966, connect_time: 50ms, rate_by_range: [[300, 400], [1500, 40]],
  loss_burst: 10, signal: true, signal_noise: 0, scan_loss: 0, clock_drift: 0}
disk: {sync_time: 20ms, capacity_mb: 0}
load:
  - {at: 0s, pps: 616, bytes: [1024, 1024]}
  - {at: 3.02s, pps: 0, bytes: [1024, 1024]}
events:
  - {at: 2.3291s, do: power_loss, nodes: [0]}
  - {at: 6.1695s, do: power_loss, nodes: [2]}
  - {at: 12.2155s, do: partition, nodes: [7]}
  - {at: 13.8774s, do: restart, nodes: [0], disk: kept}
  - {at: 16.13915s, do: promote, spare: 7}
  - {at: 19.1233s, do: restart, nodes: [2], disk: kept}
  - {at: 20.0628s, do: heal}
  - {at: 20.0638s, do: heal}
  - {at: 20.0638s, do: crash, nodes: [2]}
cells:
  - {nodes: [0, 2, 3, 6, 7, 8, 9, 10, 11, 12, 13, 14], pps: 863, queue: 100,
     group: {pps: 863, loss: 0.3, hold: 300ms, deaf: []}}
links: [[3, 5, 400], [2, 5, 40], [1, 2, 400], [2, 4, 400], [0, 1, 400], [0, 5, 400], [0, 3, 400], [0, 2, 400], [1, 3, 40], [1, 4, 308], [4, 5, 40], [3, 4, 400]]
---
stand_in: true
faults:
- {at: 5.2696s, until: 11.1955s, do: noise, node: 0}
- {at: 11.8907s, until: 15.2753s, do: failing_writes, node: 4, every: 1}
- {at: 12.6602s, until: 13.0254s, do: crowded_disk, node: 13, free: 0.2}
- {at: 504.1ms, do: read_only_disk, node: 8}
- {at: 1.7427s, until: 2.1657s, do: one_way, node: 0, peer: 2}
- {at: 12.2155s, do: reuse_key, node: 0}
- {at: 14.831266666s, do: reuse_key_at_next_post, node: 0}
- {at: 20.0628s, do: reuse_key, node: 0}
- {at: 10.3103s, until: 18.6757s, do: full_disk, node: 8}
- {at: 10.3103s, until: 18.6757s, do: full_disk, node: 0}
- {at: 10.3103s, until: 18.6757s, do: failing_syncs, node: 10, every: 1}
- {at: 10.3103s, until: 18.6757s, do: full_disk, node: 0}
- {at: 10.3103s, until: 18.6757s, do: failing_writes, node: 0, every: 1}
- {at: 10.3103s, until: 18.6757s, do: failing_syncs, node: 1, every: 2}
- {at: 10.3103s, until: 18.6757s, do: failing_syncs, node: 0, every: 10}
- {at: 10.3103s, until: 18.6757s, do: full_disk, node: 0}
- {at: 10.3103s, until: 18.6757s, do: full_disk, node: 1}
- {at: 10.3103s, until: 18.6757s, do: failing_syncs, node: 0, every: 10}
- {at: 10.3103s, until: 18.6757s, do: failing_writes, node: 14, every: 1}
- {at: 10.3103s, until: 18.6757s, do: full_disk, node: 0}
- {at: 10.3103s, until: 18.6757s, do: failing_writes, node: 2, every: 2}
- {at: 10.3103s, until: 18.6757s, do: full_disk, node: 0}
- {at: 10.3103s, until: 18.6757s, do: full_disk, node: 0}
- {at: 13.5011s, until: 20.0628s, do: failing_reads, node: 10, every: 1}
- {at: 20.13915s, do: retry_old, node: 0}
