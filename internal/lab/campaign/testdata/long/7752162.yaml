# History that a tablet's neighbours had shed got only the frames that the stream left free.
name: "campaign-7752162"
seed: 7752162
duration: 1m51.7827s
nodes: 4
radio: {max_links: 4, latency: 0s, jitter: 0s, loss: 0.01, byte_share: 0, connect_time: 50ms, rate_by_range: [[300, 400], [1500, 40]],
  loss_burst: 1, signal: true, signal_noise: 0, scan_loss: 0, clock_drift: 0}
disk: {sync_time: 50ms, capacity_mb: 0}
load:
  - {at: 0s, pps: max, bytes: [1024, 1024]}
events:
  - {at: 50.6ms, do: partition, nodes: [0, 1, 3]}
  - {at: 3.9107s, do: heal}
  - {at: 8.3811s, do: corrupt, nodes: [2]}
  - {at: 8.8236s, do: corrupt, nodes: [2]}
  - {at: 13.0859s, do: restart, nodes: [2], disk: kept}
  - {at: 16.6363s, do: partition, nodes: [0]}
  - {at: 16.8216s, do: promote, spare: 3}
  - {at: 17.0069s, do: heal}
  - {at: 22.5891s, do: power_loss, nodes: [0]}
  - {at: 26.7817s, do: restart, nodes: [0], disk: kept}
  - {at: 26.7827s, do: heal}
positions: [[0, 0], [882, -369], [863, -556], [1151, -625]]
---
stand_in: true
segment_packets: 1024
quotas: {1: 3}
faults:
- {at: 11.3227s, until: 11.8065s, do: one_way, node: 1}
