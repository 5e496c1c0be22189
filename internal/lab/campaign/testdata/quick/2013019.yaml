# Witnesses vouched over a hole in the unmarked start of a term.
name: "campaign-2013019"
seed: 2013019
duration: 21.8421s
nodes: 3
radio: {max_links: 4, latency: 20ms, jitter: 2ms, loss: 0.1, byte_share: 0, connect_time: 500ms, rate_by_range: [[300, 400], [1500, 40]],
  loss_burst: 1, signal: true, signal_noise: 0, scan_loss: 0, clock_drift: 0}
disk: {sync_time: 5ms, capacity_mb: 0}
load:
  - {at: 0s, pps: max, bytes: [1024, 1024]}
  - {at: 15.5209s, pps: 0, bytes: [1024, 1024]}
events:
  - {at: 6.4942s, do: power_loss, nodes: [0]}
  - {at: 6.4942s, do: power_loss, nodes: [1]}
  - {at: 6.4942s, do: power_loss, nodes: [2]}
  - {at: 6.7323s, do: restart, nodes: [0], disk: kept}
  - {at: 6.7323s, do: restart, nodes: [1], disk: kept}
  - {at: 6.7323s, do: restart, nodes: [2], disk: kept}
  - {at: 7.7243s, do: corrupt, nodes: [0]}
  - {at: 8.1529s, do: restart, nodes: [0], disk: kept}
  - {at: 12.3002s, do: link, a: 0, b: 1, pps: 0, loss: 0.3}
  - {at: 12.4816s, do: link, a: 0, b: 1, pps: 400, loss: 0.1}
  - {at: 17.2828s, do: heal}
  - {at: 17.2828s, do: power_loss, nodes: [2]}
links: [[0, 2, 57], [1, 2, 40], [0, 1, 40]]
---
stand_in: true
faults:
- {at: 6.6404s, until: 6.6942s, do: one_way, node: 0, peer: 2}
- {at: 2.3655s, until: 5.2992s, do: one_way, node: 0, peer: 1}
- {at: 8.4198s, until: 8.5831s, do: one_way, node: 0, peer: 2}
