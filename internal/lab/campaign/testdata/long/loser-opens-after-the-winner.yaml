# The checker wanted a branch's cause before the term that recovers it. But the losing term was forced later.
name: "campaign-2305843009290814098"
seed: 2305843009290814098
duration: 35.0996s
nodes: 13
radio: {max_links: 5, latency: 20ms, jitter: 2ms, loss: 0.05, byte_share: 0.966, connect_time: 500ms, rate_by_range: [[300, 400], [1500, 40]],
  loss_burst: 1, signal: true, signal_noise: 0, scan_loss: 0, clock_drift: 0}
disk: {sync_time: 20ms, capacity_mb: 0}
load:
  - {at: 0s, pps: 200, feed: "generated"}
events:
  - {at: 1.5043s, do: link, a: 0, b: 4, pps: 40, loss: 0.7}
  - {at: 1.5643s, do: link, a: 0, b: 4, pps: 40, loss: 0.05}
  - {at: 6.7315s, do: partition, nodes: [11]}
  - {at: 9.6203s, do: link, a: 2, b: 5, pps: 0, loss: 0.3}
  - {at: 10.0986s, do: promote, spare: 11}
  - {at: 10.3404s, do: corrupt, nodes: [4]}
  - {at: 11.1378s, do: link, a: 2, b: 5, pps: 40, loss: 0.05}
  - {at: 14.2879s, do: crash, nodes: [1, 3, 4, 5, 7, 8, 9, 10, 11]}
  - {at: 16.3356s, do: corrupt, nodes: [5]}
  - {at: 16.6964s, do: restart, nodes: [5], disk: kept}
  - {at: 17.1302s, do: restart, nodes: [1, 3, 4, 5, 7, 8, 9, 10, 11], disk: kept}
  - {at: 18.2752s, do: restart, nodes: [4], disk: kept}
  - {at: 20.7098s, do: power_loss, nodes: [2]}
  - {at: 21.0001s, do: restart, nodes: [2], disk: kept}
  - {at: 21.4882s, do: partition, nodes: [6, 1, 5, 2, 4, 0]}
  - {at: 23.014725s, do: promote, spare: 6}
  - {at: 27.5943s, do: heal}
  - {at: 27.5953s, do: heal}
  - {at: 33.5953s, do: promote}
cells:
  - {nodes: [0, 5, 7, 8, 9, 10, 11, 12], pps: 863, queue: 100,
     group: {pps: 43.15, loss: 0, hold: 100ms, deaf: []}}
links: [[1, 5, 200], [2, 5, 200], [1, 6, 200], [2, 4, 200], [3, 4, 200], [0, 4, 200]]
---
stand_in: true
faults:
- {at: 7.4761s, until: 9.057s, do: no_group_frames, node: 0}
- {at: 7.9327s, until: 8.3278s, do: frozen_reader, node: 0}
- {at: 1.8921s, until: 16.4205s, do: failing_writes, node: 11, every: 2}
- {at: 1.8921s, until: 16.4205s, do: failing_syncs, node: 1, every: 10}
- {at: 1.8921s, until: 16.4205s, do: full_disk, node: 0}
- {at: 1.8921s, until: 16.4205s, do: full_disk, node: 0}
- {at: 1.8921s, until: 16.4205s, do: failing_syncs, node: 0, every: 1}
- {at: 1.8921s, until: 16.4205s, do: failing_writes, node: 7, every: 2}
- {at: 1.8921s, until: 16.4205s, do: failing_syncs, node: 6, every: 1}
- {at: 1.8921s, until: 16.4205s, do: full_disk, node: 0}
- {at: 1.8921s, until: 16.4205s, do: failing_syncs, node: 0, every: 2}
- {at: 1.8921s, until: 16.4205s, do: full_disk, node: 12}
- {at: 1.8921s, until: 16.4205s, do: full_disk, node: 8}
- {at: 1.8921s, until: 16.4205s, do: full_disk, node: 6}
- {at: 1.8921s, until: 16.4205s, do: failing_writes, node: 2, every: 2}
- {at: 12.2083s, do: rot, node: 3, places: [0.3369789247256548, 0.7069284964259264, 0.0347346175310993]}
- {at: 14.0986s, do: retry_old, node: 0}
- {at: 18.0986s, do: retry_old, node: 0}
- {at: 27.014725s, do: retry_old, node: 0}
- {at: 31.014725s, do: retry_old, node: 0}
- {at: 31.5943s, do: retry_old, node: 0}
- {at: 31.5953s, do: retry_old, node: 0}
