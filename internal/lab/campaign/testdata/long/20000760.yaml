# The same as 9000678, while the new post's disk was full.
name: "campaign-20000760"
seed: 20000760
duration: 29.1118s
nodes: 7
radio: {max_links: 4, latency: 20ms, jitter: 0s, loss: 0.1, byte_share: 0, connect_time: 500ms, rate_by_range: [[300, 400], [1500, 40]],
  loss_burst: 1, signal: true, signal_noise: 0, scan_loss: 0, clock_drift: 0}
disk: {sync_time: 5ms, capacity_mb: 0}
load:
  - {at: 0s, pps: 800, feed: "generated"}
  - {at: 17.221s, pps: 28, bytes: [2000, 20000]}
events:
  - {at: 234.2ms, do: link, a: 1, b: 3, pps: 40, loss: 0}
  - {at: 1.9897s, do: power_loss, nodes: [0]}
  - {at: 1.9897s, do: power_loss, nodes: [1]}
  - {at: 1.9897s, do: power_loss, nodes: [2]}
  - {at: 1.9897s, do: power_loss, nodes: [3]}
  - {at: 1.9897s, do: power_loss, nodes: [4]}
  - {at: 1.9897s, do: power_loss, nodes: [5]}
  - {at: 1.9897s, do: power_loss, nodes: [6]}
  - {at: 2.0172s, do: restart, nodes: [4], disk: kept}
  - {at: 2.0502s, do: restart, nodes: [5], disk: kept}
  - {at: 2.0626s, do: restart, nodes: [1], disk: kept}
  - {at: 2.2933s, do: restart, nodes: [2], disk: kept}
  - {at: 2.3755s, do: restart, nodes: [0], disk: kept}
  - {at: 2.3755s, do: restart, nodes: [3], disk: kept}
  - {at: 2.3755s, do: restart, nodes: [6], disk: kept}
  - {at: 3.9263s, do: link, a: 1, b: 3, pps: 400, loss: 0.1}
  - {at: 5.6333s, do: partition, nodes: [4, 5, 1]}
  - {at: 6.61785s, do: snapshot, nodes: [1]}
  - {at: 10.11355s, do: snapshot, nodes: [3]}
  - {at: 11.7778s, do: promote, spare: 4}
  - {at: 17.9223s, do: heal}
  - {at: 20.0685s, do: power_loss, nodes: [1]}
  - {at: 20.112s, do: restart, nodes: [1], disk: old}
  - {at: 20.4926s, do: power_loss, nodes: [3]}
  - {at: 20.6007s, do: crash, nodes: [3]}
  - {at: 20.9819s, do: restart, nodes: [3], disk: old}
  - {at: 20.9935s, do: restart, nodes: [3], disk: kept}
  - {at: 23.906s, do: heal}
links: [[3, 6, 40], [4, 6, 400], [1, 3, 40], [5, 6, 89], [0, 3, 400], [2, 6, 40], [1, 5, 40], [2, 3, 400], [0, 2, 232], [1, 2, 400], [4, 5, 400], [1, 4, 284]]
---
stand_in: true
segment_packets: 256
quotas: {1: 2, 2: 3, 3: 2, 5: 6, 6: 6}
faults:
- {at: 9.6589s, until: 12.5233s, do: failing_syncs, node: 5, every: 2}
- {at: 5.6333s, do: reuse_key, node: 0}
- {at: 9.729633333s, do: reuse_key_at_next_post, node: 0}
- {at: 17.9223s, do: reuse_key, node: 0}
- {at: 12.3652s, until: 23.905s, do: full_disk, node: 5}
- {at: 12.3652s, until: 23.905s, do: full_disk, node: 2}
- {at: 12.3652s, until: 23.905s, do: failing_syncs, node: 4, every: 10}
- {at: 12.3652s, until: 23.905s, do: full_disk, node: 6}
- {at: 12.3652s, until: 23.905s, do: full_disk, node: 4}
- {at: 19.9031s, do: rot, node: 0, places: [0.8282651232533956, 0.48898942800607903, 0.2304950199710416]}
- {at: 21.9246s, until: 23.905s, do: crowded_disk, node: 3, free: 0.02}
