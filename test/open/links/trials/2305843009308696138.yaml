name: "campaign-2305843009308696138"
seed: 2305843009308696138
duration: 1m48.3418s
nodes: 14
radio: {max_links: 5, latency: 2ms, jitter: 5ms, loss: 0.01, byte_share: 0.966, connect_time: 50ms, rate_by_range: [[300, 400], [1500, 40]],
  loss_burst: 1, signal: true, signal_noise: 0, scan_loss: 0, clock_drift: 0}
disk: {sync_time: 5ms, capacity_mb: 0}
load:
  - {at: 0s, pps: 20, bytes: [1024, 1024], subjects: 3, removals: 0.1, expires: 1s}
  - {at: 13.1327s, pps: max, bytes: [1024, 1024], subjects: 3, removals: 0.1, expires: 1s}
reports:
  - {at: 0s, every: 10s, until: 40s, bytes: 20000, urgent: false, nodes: [3, 0]}
events:
  - {at: 3.7138s, do: partition, nodes: [0, 7, 1, 2, 4, 3, 6]}
  - {at: 4.211275s, do: promote, spare: 0}
  - {at: 4.2215s, do: partition, nodes: [8]}
  - {at: 5.66575s, do: promote, spare: 8}
  - {at: 7.11s, do: heal}
  - {at: 8.5716s, do: partition, nodes: [12]}
  - {at: 10.2896s, do: promote, spare: 12}
  - {at: 11.3382s, do: partition, nodes: [3]}
  - {at: 11.376s, do: heal}
  - {at: 13.0378s, do: partition, nodes: [12]}
  - {at: 16.1564s, do: heal}
  - {at: 17.3418s, do: heal}
  - {at: 23.3418s, do: promote}
cells:
  - {nodes: [2, 5, 7, 8, 9, 10, 11, 12, 13], pps: 400, queue: 100,
     group: {pps: 200, loss: 1, hold: 100ms, deaf: []}}
links: [[4, 6, 400], [6, 7, 400], [0, 7, 400], [0, 1, 40], [1, 5, 400], [2, 5, 40], [2, 3, 40], [1, 4, 40], [1, 6, 400], [0, 4, 67], [0, 2, 40], [3, 5, 400], [3, 6, 400], [4, 5, 400]]
---
stand_in: true
segment_packets: 1024
quotas: {0: 3, 1: 6, 3: 2, 4: 6, 5: 6, 7: 2, 8: 2, 9: 2, 11: 2, 13: 2}
faults:
- {at: 8.153s, until: 16.9403s, do: poser, node: 0}
- {at: 16.1499s, until: 17.3408s, do: full_disk, node: 0}
- {at: 4.2215s, do: reuse_key, node: 0}
- {at: 5.184333333s, do: reuse_key_at_next_post, node: 0}
- {at: 7.11s, do: reuse_key, node: 0}
- {at: 4.5449s, until: 15.8909s, do: frozen_reader, node: 1}
- {at: 7.7446s, do: cut_file, node: 0, free: 0.6514319115952836, places: [0.18588359903157725]}
- {at: 870.4ms, do: cut_file, node: 0, places: [0.04353230286731735]}
- {at: 8.211275s, do: retry_old, node: 0}
- {at: 12.211275s, do: retry_old, node: 0}
- {at: 9.66575s, do: retry_old, node: 0}
- {at: 13.66575s, do: retry_old, node: 0}
- {at: 11.11s, do: retry_old, node: 0}
- {at: 15.11s, do: retry_old, node: 0}
- {at: 14.2896s, do: retry_old, node: 0}
- {at: 18.2896s, do: retry_old, node: 0}
- {at: 15.376s, do: retry_old, node: 0}
- {at: 19.376s, do: retry_old, node: 0}
- {at: 20.1564s, do: retry_old, node: 0}
- {at: 24.1564s, do: retry_old, node: 0}
- {at: 21.3418s, do: retry_old, node: 0}
- {at: 25.3418s, do: retry_old, node: 0}
- {at: 27.3418s, do: retry_old, node: 0}
- {at: 31.3418s, do: retry_old, node: 0}
