# The checker took a takeover after a rival's for a fork with no cause.
name: "campaign-910287"
seed: 910287
duration: 31.5082s
nodes: 13
radio: {max_links: 4, latency: 0s, jitter: 5ms, loss: 0, byte_share: 0, connect_time: 50ms, rate_by_range: [[300, 400], [1500, 40]],
  loss_burst: 1, signal: true, signal_noise: 0, scan_loss: 0, clock_drift: 0}
disk: {sync_time: 50ms, capacity_mb: 0}
load:
  - {at: 0s, pps: 100, bytes: [1024, 1024]}
events:
  - {at: 2.6676s, do: partition, nodes: [3, 5, 7, 11, 2, 6]}
  - {at: 5.3508s, do: promote, spare: 3}
  - {at: 7.2519s, do: partition, nodes: [3, 2, 5, 7, 6, 11]}
  - {at: 9.9532s, do: partition, nodes: [11, 9, 12, 7, 1, 5]}
  - {at: 10.800775s, do: promote, spare: 11}
  - {at: 13.4004s, do: heal}
  - {at: 13.41675s, do: promote, spare: 3}
  - {at: 16.9867s, do: link, a: 0, b: 10, pps: 0, loss: 0.7}
  - {at: 16.9988s, do: link, a: 0, b: 10, pps: 400, loss: 0}
  - {at: 17.9853s, do: pause, nodes: [0]}
  - {at: 19.5816s, do: heal}
  - {at: 20.2614s, do: resume, nodes: [0]}
  - {at: 20.2624s, do: heal}
  - {at: 26.2624s, do: promote}
links: [[0, 10, 400], [0, 4, 400], [4, 8, 400], [6, 8, 400], [2, 6, 400], [2, 3, 400], [3, 5, 400], [5, 7, 400], [7, 11, 400], [9, 11, 400], [9, 12, 400], [1, 12, 400]]
---
stand_in: false
faults:
- {at: 14.8218s, until: 20.2614s, do: crowded_disk, node: 3, free: 0.02}
- {at: 19.0828s, until: 20.2614s, do: noise, node: 0}
- {at: 17.4765s, until: 20.2614s, do: one_way, node: 11, peer: 7}
- {at: 7.5029s, do: latest_reader, node: 6}
- {at: 11.9568s, until: 12.247s, do: one_way, node: 0, peer: 4}
- {at: 7.2519s, do: reuse_key, node: 0}
- {at: 11.3618s, do: reuse_key_at_next_post, node: 0}
- {at: 19.5816s, do: reuse_key, node: 0}
- {at: 15.8513s, do: cut_file, node: 1, free: 0.8919332752049137, places: [1.844990337700107]}
- {at: 16.2976s, do: cut_file, node: 11, places: [1.5174771215854692]}
- {at: 3.9163s, until: 7.9174s, do: dead_disk, node: 0}
- {at: 9.3508s, do: retry_old, node: 0}
- {at: 13.3508s, do: retry_old, node: 0}
- {at: 14.800775s, do: retry_old, node: 0}
- {at: 18.800775s, do: retry_old, node: 0}
- {at: 17.4004s, do: retry_old, node: 0}
- {at: 21.4004s, do: retry_old, node: 0}
- {at: 17.41675s, do: retry_old, node: 0}
- {at: 21.41675s, do: retry_old, node: 0}
- {at: 23.5816s, do: retry_old, node: 0}
- {at: 27.5816s, do: retry_old, node: 0}
- {at: 24.2624s, do: retry_old, node: 0}
- {at: 28.2624s, do: retry_old, node: 0}
- {at: 30.2624s, do: retry_old, node: 0}
