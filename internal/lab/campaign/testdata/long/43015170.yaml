name: "campaign-43015170"
seed: 43015170
duration: 27.4137s
nodes: 7
radio: {max_links: 4, latency: 0s, jitter: 5ms, loss: 0.05, byte_share: 0, connect_time: 500ms, rate_by_range: [[300, 400], [1500, 40]],
  loss_burst: 1, signal: true, signal_noise: 0, scan_loss: 0, clock_drift: 0}
disk: {sync_time: 5ms, capacity_mb: 0}
load:
  - {at: 0s, pps: 100, bytes: [1024, 1024]}
events:
  - {at: 1.3818s, do: link, a: 5, b: 2, pps: 0, loss: 0.3}
  - {at: 1.7339s, do: link, a: 5, b: 2, pps: 364, loss: 0.05}
  - {at: 4.1951s, do: churn, for: 323.4ms, share: 0.2}
  - {at: 6.7746s, do: partition, nodes: [2, 5, 1]}
  - {at: 9.431075s, do: promote, spare: 2}
  - {at: 9.6547s, do: power_loss, nodes: [0]}
  - {at: 9.6673s, do: promote, spare: 4}
  - {at: 9.6799s, do: restart, nodes: [0], disk: kept}
  - {at: 10.2797s, do: partition, nodes: [0, 1, 6]}
  - {at: 12.0599s, do: promote, spare: 0}
  - {at: 13.2237s, do: link, a: 5, b: 3, pps: 400, loss: 0.3}
  - {at: 17.4005s, do: link, a: 5, b: 3, pps: 400, loss: 0.05}
  - {at: 17.4005s, do: heal}
  - {at: 17.4015s, do: heal}
  - {at: 23.4015s, do: promote}
positions: [[0, 0], [151, -348], [378, -222], [-357, -229], [-739, -835], [-496, 672], [-399, -181]]
---
stand_in: true
faults:
- {at: 14.2224s, until: 17.4005s, do: latest_reader, node: 4}
- {at: 12.4913s, until: 12.5631s, do: noise, node: 0}
- {at: 1.7546s, do: rot, node: 5, places: [0.8142574035847638, 0.5016370046223478, 0.9662474165605756]}
- {at: 2.0412s, do: cut_file, node: 6, free: 0.6896849759248349, places: [0.5869713822923079]}
- {at: 3.6336s, do: cut_file, node: 6, free: 0.5820446434966526, places: [1.9793726457857743]}
- {at: 3.5486s, until: 9.2967s, do: dead_disk, node: 5}
- {at: 13.431075s, do: retry_old, node: 0}
- {at: 17.431075s, do: retry_old, node: 0}
- {at: 13.6673s, do: retry_old, node: 0}
- {at: 17.6673s, do: retry_old, node: 0}
- {at: 16.0599s, do: retry_old, node: 0}
- {at: 20.0599s, do: retry_old, node: 0}
- {at: 21.4005s, do: retry_old, node: 0}
- {at: 25.4005s, do: retry_old, node: 0}
- {at: 21.4015s, do: retry_old, node: 0}
- {at: 25.4015s, do: retry_old, node: 0}
- {at: 27.4015s, do: retry_old, node: 0}
