# A tablet shed on a proof that was 3 s old, though the post had since said that its copy was cut.
name: "campaign-43017434"
seed: 43017434
duration: 1m37.0212s
nodes: 6
radio: {max_links: 4, latency: 2ms, jitter: 5ms, loss: 0.01, byte_share: 0, connect_time: 500ms, rate_by_range: [[300, 400], [1500, 40]],
  loss_burst: 10, signal: true, signal_noise: 0, scan_loss: 0, clock_drift: 0}
disk: {sync_time: 20ms, capacity_mb: 0}
load:
  - {at: 0s, pps: 69, bytes: [1024, 1024]}
events:
  - {at: 6.6567s, do: link, a: 2, b: 3, pps: 0, loss: 0.7}
  - {at: 7.1118s, do: link, a: 2, b: 3, pps: 40, loss: 0.01}
  - {at: 12.0212s, do: heal}
links: [[1, 3, 400], [2, 3, 400], [0, 2, 400], [0, 4, 400], [4, 5, 400]]
---
stand_in: false
segment_packets: 128
quotas: {0: 2, 1: 2, 2: 2, 3: 2, 4: 2, 5: 2}
faults:
- {at: 284.1ms, until: 9.2763s, do: noise, node: 0}
- {at: 758.9ms, until: 2.6967s, do: one_way, node: 3, peer: 2}
- {at: 10.7774s, until: 12.0202s, do: one_way, node: 4}
- {at: 6.6795s, until: 12.0202s, do: crowded_disk, node: 0, free: 0.2}
- {at: 8.484025s, do: cut_file, node: 0, places: [-2]}
- {at: 1.697625s, do: cut_file, node: 0, free: 0.11402706910841565, places: [-3]}
- {at: 6.266725s, do: cut_file, node: 0, free: 0.6247287672489399, places: [-3]}
