# Greetings gave a revoked tablet the pulse, so it took its old place for the latest.
name: "campaign-91001400"
seed: 91001400
duration: 31.6491s
nodes: 14
radio: {max_links: 4, latency: 2ms, jitter: 2ms, loss: 0.1, byte_share: 0, connect_time: 50ms, rate_by_range: [[300, 400], [1500, 40]],
  loss_burst: 1, signal: true, signal_noise: 0, scan_loss: 0, clock_drift: 0}
disk: {sync_time: 5ms, capacity_mb: 0}
load:
  - {at: 0s, pps: 5, bytes: [1024, 1024]}
  - {at: 2.28s, pps: 1472, bytes: [1024, 1024]}
  - {at: 4.555s, pps: 5, bytes: [1024, 1024]}
  - {at: 17.55s, pps: 1729, bytes: [1024, 1024]}
  - {at: 20.026s, pps: 5, bytes: [1024, 1024]}
events:
  - {at: 8.2847s, do: link, a: 1, b: 5, pps: 122, loss: 0.7}
  - {at: 10.6684s, do: link, a: 1, b: 5, pps: 40, loss: 0.1}
  - {at: 26.4614s, do: power_loss, nodes: [0]}
  - {at: 26.4614s, do: power_loss, nodes: [1]}
  - {at: 26.4614s, do: power_loss, nodes: [2]}
  - {at: 26.4614s, do: power_loss, nodes: [3]}
  - {at: 26.4614s, do: power_loss, nodes: [4]}
  - {at: 26.4614s, do: power_loss, nodes: [5]}
  - {at: 26.4614s, do: power_loss, nodes: [6]}
  - {at: 26.4614s, do: power_loss, nodes: [7]}
  - {at: 26.4614s, do: power_loss, nodes: [8]}
  - {at: 26.4614s, do: power_loss, nodes: [9]}
  - {at: 26.4614s, do: power_loss, nodes: [10]}
  - {at: 26.4614s, do: power_loss, nodes: [11]}
  - {at: 26.4614s, do: power_loss, nodes: [12]}
  - {at: 26.4614s, do: power_loss, nodes: [13]}
  - {at: 26.4661s, do: restart, nodes: [11], disk: kept}
  - {at: 26.5557s, do: restart, nodes: [7], disk: kept}
  - {at: 26.585s, do: restart, nodes: [3], disk: kept}
  - {at: 26.7806s, do: restart, nodes: [4], disk: kept}
  - {at: 26.811s, do: restart, nodes: [8], disk: kept}
  - {at: 26.849s, do: restart, nodes: [0], disk: kept}
  - {at: 26.8789s, do: restart, nodes: [1], disk: kept}
  - {at: 26.8934s, do: restart, nodes: [5], disk: kept}
  - {at: 26.9212s, do: restart, nodes: [2], disk: kept}
  - {at: 26.9212s, do: restart, nodes: [6], disk: kept}
  - {at: 26.9212s, do: restart, nodes: [9], disk: kept}
  - {at: 26.9212s, do: restart, nodes: [10], disk: kept}
  - {at: 26.9212s, do: restart, nodes: [12], disk: kept}
  - {at: 26.9212s, do: restart, nodes: [13], disk: kept}
  - {at: 28.312s, do: crash, nodes: [6]}
  - {at: 28.313s, do: heal}
positions: [[0, 0], [415, 527], [1100, 998], [625, 644], [788, 770], [530, 674], [243, 1460], [408, 594], [953, 434], [95, 1376], [732, 1441], [-188, 152], [-965, 25], [393, 967]]
---
stand_in: false
faults:
- {at: 9.4405s, until: 23.0423s, do: full_disk, node: 7}
- {at: 9.4405s, until: 23.0423s, do: failing_writes, node: 7, every: 10}
- {at: 9.4405s, until: 23.0423s, do: full_disk, node: 0}
- {at: 9.4405s, until: 23.0423s, do: full_disk, node: 6}
- {at: 9.4405s, until: 23.0423s, do: failing_syncs, node: 0, every: 1}
- {at: 9.4405s, until: 23.0423s, do: full_disk, node: 8}
- {at: 9.4405s, until: 23.0423s, do: failing_writes, node: 0, every: 1}
- {at: 9.4405s, until: 23.0423s, do: failing_writes, node: 10, every: 10}
- {at: 9.4405s, until: 23.0423s, do: failing_syncs, node: 0, every: 10}
- {at: 9.4405s, until: 23.0423s, do: full_disk, node: 8}
- {at: 9.4405s, until: 23.0423s, do: full_disk, node: 6}
- {at: 9.4405s, until: 23.0423s, do: full_disk, node: 0}
- {at: 9.4405s, until: 23.0423s, do: failing_syncs, node: 0, every: 2}
- {at: 9.4405s, until: 23.0423s, do: full_disk, node: 0}
- {at: 3.4916s, do: revoke, node: 6}
- {at: 28.312s, do: revoke, node: 6}
- {at: 4.884s, until: 5.0138s, do: failing_opens, node: 0, every: 1}
- {at: 18.7704s, until: 28.312s, do: failing_opens, node: 0, every: 2}
