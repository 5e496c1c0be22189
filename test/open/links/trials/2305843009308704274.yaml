name: "campaign-2305843009308704274"
seed: 2305843009308704274
duration: 1m41.0861s
nodes: 11
radio: {max_links: 5, latency: 2ms, jitter: 0s, loss: 0, byte_share: 0.966, connect_time: 50ms, rate_by_range: [[300, 400], [1500, 40]],
  loss_burst: 1, signal: true, signal_noise: 0, scan_loss: 0, clock_drift: 0}
disk: {sync_time: 5ms, capacity_mb: 0}
load:
  - {at: 0s, pps: 300, bytes: [1024, 1024]}
events:
  - {at: 3.017625s, do: crash, nodes: [4]}
  - {at: 3.624s, do: pause, nodes: [4]}
  - {at: 3.9378s, do: resume, nodes: [4]}
  - {at: 12.0705s, do: restart, nodes: [4], disk: kept}
  - {at: 13.683s, do: partition, nodes: [9]}
  - {at: 14.88405s, do: promote, spare: 9}
  - {at: 16.0851s, do: heal}
  - {at: 16.0861s, do: heal}
cells:
  - {nodes: [4, 6, 7, 8, 9, 10], pps: 400, queue: 100,
     group: {pps: 20, loss: 1, hold: 0s, deaf: []}}
links: [[2, 4, 200], [0, 4, 200], [4, 5, 200], [0, 3, 200], [1, 4, 200], [2, 5, 200], [0, 5, 200], [1, 2, 200]]
---
stand_in: true
urgent_every: 50
faults:
- {at: 14.8924s, until: 15.6399s, do: no_group_frames, node: 0}
- {at: 12.0705s, until: 12.4199s, do: latest_reader, node: 4}
- {at: 13.683s, do: reuse_key, node: 0}
- {at: 14.4837s, do: reuse_key_at_next_post, node: 0}
- {at: 16.0851s, do: reuse_key, node: 0}
- {at: 11.9993s, until: 16.0851s, do: dead_disk, node: 0}
- {at: 637ms, until: 7.6162s, do: failing_opens, node: 10, every: 1}
- {at: 9.8628s, do: dead_disk, node: 4}
- {at: 18.88405s, do: retry_old, node: 0}
- {at: 22.88405s, do: retry_old, node: 0}
- {at: 20.0851s, do: retry_old, node: 0}
- {at: 24.0851s, do: retry_old, node: 0}
- {at: 20.0861s, do: retry_old, node: 0}
- {at: 24.0861s, do: retry_old, node: 0}
