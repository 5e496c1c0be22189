# A tablet was cut off with a mark beyond its packets, so its state was never exact.
name: "campaign-210"
seed: 210
duration: 39.9331s
nodes: 7
radio: {max_links: 4, latency: 20ms, jitter: 20ms, loss: 0, byte_share: 0, connect_time: 500ms, rate_by_range: [[300, 400], [1500, 40]],
  loss_burst: 1, signal: true, signal_noise: 0, scan_loss: 0, clock_drift: 0}
disk: {sync_time: 20ms, capacity_mb: 0}
load:
  - {at: 0s, pps: 300, bytes: [1024, 1024], subjects: 3, removals: 0, expires: 1s}
  - {at: 7.7179s, pps: 0, bytes: [1024, 1024], subjects: 3, removals: 0, expires: 1s}
events:
  - {at: 9.5485s, do: partition, nodes: [2, 6, 4]}
  - {at: 12.079s, do: promote, spare: 2}
  - {at: 12.8403s, do: partition, nodes: [3, 4, 1]}
  - {at: 14.6095s, do: heal}
  - {at: 15.318075s, do: promote, spare: 3}
  - {at: 21.2902s, do: partition, nodes: [3, 4, 1]}
  - {at: 22.86975s, do: promote, spare: 3}
  - {at: 23.9219s, do: partition, nodes: [0, 6, 1]}
  - {at: 24.843525s, do: promote, spare: 0}
  - {at: 25.8843s, do: partition, nodes: [3, 4, 6]}
  - {at: 26.315325s, do: promote, spare: 3}
  - {at: 27.6084s, do: heal}
  - {at: 27.6094s, do: heal}
  - {at: 33.6094s, do: promote}
  - {at: 33.6094s, do: power_loss, nodes: [6]}
links: [[4, 6, 80], [1, 4, 80], [2, 6, 80], [3, 4, 80], [1, 5, 80], [0, 6, 80], [0, 1, 80]]
---
stand_in: true
segment_packets: 1024
quotas: {1: 6, 2: 6, 3: 2, 4: 6, 5: 3, 6: 6}
faults:
- {at: 1.3678s, until: 1.5702s, do: crowded_disk, node: 0, free: 0.2}
- {at: 9.5485s, do: reuse_key, node: 0}
- {at: 11.2355s, do: reuse_key_at_next_post, node: 0}
- {at: 14.6095s, do: reuse_key, node: 0}
- {at: 4.1122s, until: 14.7294s, do: latest_reader, node: 5}
- {at: 19.8237s, until: 26.4198s, do: failing_reads, node: 3, every: 1}
- {at: 18.3545s, do: cut_file, node: 1, places: [1.674550930582351]}
- {at: 16.079s, do: retry_old, node: 0}
- {at: 20.079s, do: retry_old, node: 0}
- {at: 18.6095s, do: retry_old, node: 0}
- {at: 22.6095s, do: retry_old, node: 0}
- {at: 19.318075s, do: retry_old, node: 0}
- {at: 23.318075s, do: retry_old, node: 0}
- {at: 26.86975s, do: retry_old, node: 0}
- {at: 30.86975s, do: retry_old, node: 0}
- {at: 28.843525s, do: retry_old, node: 0}
- {at: 32.843525s, do: retry_old, node: 0}
- {at: 30.315325s, do: retry_old, node: 0}
- {at: 34.315325s, do: retry_old, node: 0}
- {at: 31.6084s, do: retry_old, node: 0}
- {at: 35.6084s, do: retry_old, node: 0}
- {at: 31.6094s, do: retry_old, node: 0}
- {at: 35.6094s, do: retry_old, node: 0}
- {at: 37.6094s, do: retry_old, node: 0}
