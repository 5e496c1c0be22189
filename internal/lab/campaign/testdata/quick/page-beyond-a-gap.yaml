# A node had taken a page from beyond a gap when the post died, and could give no exact state.
name: "campaign-9124"
seed: 9124
duration: 26.4157s
nodes: 14
radio: {max_links: 4, latency: 0s, jitter: 0s, loss: 0, byte_share: 0, connect_time: 500ms, rate_by_range: [[300, 400], [1500, 40]],
  loss_burst: 1, signal: true, signal_noise: 0, scan_loss: 0, clock_drift: 0}
disk: {sync_time: 5ms, capacity_mb: 0}
load:
  - {at: 0s, pps: max, bytes: [1024, 1024], subjects: 40, removals: 0, expires: 8s}
reports:
  - {at: 0s, every: 3s, until: 26.4157s, bytes: 60, urgent: false, subject: "position"}
  - {at: 0s, every: 10s, until: 26.4157s, bytes: 20000, urgent: false, nodes: [9]}
  - {at: 0s, every: 700ms, until: 26.4157s, bytes: 200, urgent: false, nodes: [0, 11, 6]}
  - {at: 0s, every: 10s, until: 26.4157s, bytes: 20000, urgent: false, nodes: [6, 10]}
  - {at: 0s, every: 700ms, until: 26.4157s, bytes: 200, urgent: false, nodes: [9, 3, 0]}
events:
  - {at: 12.0558s, do: link, a: 0, b: 6, pps: 0, loss: 0.3}
  - {at: 12.5507s, do: corrupt, nodes: [10]}
  - {at: 14.6949s, do: partition, nodes: [4]}
  - {at: 15.0448s, do: heal}
  - {at: 21.6297s, do: link, a: 0, b: 6, pps: 356, loss: 0}
  - {at: 24.4s, do: restart, nodes: [10], disk: kept}
  - {at: 25.1121s, do: heal}
  - {at: 25.1121s, do: power_loss, nodes: [0]}
links: [[2, 10, 165], [6, 10, 288], [6, 13, 400], [2, 4, 400], [1, 6, 400], [0, 6, 326], [0, 5, 400], [4, 9, 103], [5, 7, 400], [1, 12, 40], [3, 13, 111], [11, 13, 357], [5, 8, 240]]
---
stand_in: true
urgent_every: 50
faults:
- {at: 1.6061s, until: 1.888s, do: crowded_disk, node: 0, free: 0.5}
- {at: 8.9163s, do: latest_reader, node: 3}
- {at: 11.2281s, do: cut_file, node: 10, places: [1.2345337749503733]}
- {at: 17.7078s, do: cut_file, node: 10, free: 0.17782875856638802, places: [1.0335363754914986]}
