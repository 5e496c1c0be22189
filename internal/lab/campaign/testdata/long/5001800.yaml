# A relay stayed live for a neighbour that stayed live because the relay did, and stale orders filled a slow link.
name: "campaign-5001800"
seed: 5001800
duration: 1m50.8999s
nodes: 6
radio: {max_links: 4, latency: 0s, jitter: 0s, loss: 0, byte_share: 0, connect_time: 500ms, rate_by_range: [[300, 400], [1500, 40]],
  loss_burst: 1, signal: true, signal_noise: 0, scan_loss: 0, clock_drift: 0}
disk: {sync_time: 50ms, capacity_mb: 0}
load:
  - {at: 0s, pps: 300, bytes: [1024, 1024]}
events:
  - {at: 2.6262s, do: link, a: 0, b: 3, pps: 40, loss: 0}
  - {at: 2.9749s, do: snapshot, nodes: [2]}
  - {at: 7.4185s, do: link, a: 1, b: 4, pps: 40, loss: 0.3}
  - {at: 10.7944s, do: link, a: 0, b: 3, pps: 400, loss: 0}
  - {at: 10.9212s, do: link, a: 4, b: 5, pps: 0, loss: 0.3}
  - {at: 12.5055s, do: link, a: 1, b: 4, pps: 400, loss: 0}
  - {at: 17.5359s, do: crash, nodes: [4]}
  - {at: 17.9413s, do: restart, nodes: [4], disk: empty}
  - {at: 19.3661s, do: power_loss, nodes: [2]}
  - {at: 19.4382s, do: link, a: 4, b: 5, pps: 40, loss: 0}
  - {at: 19.6956s, do: restart, nodes: [2], disk: old}
  - {at: 25.8999s, do: heal}
links: [[4, 5, 40], [0, 5, 400], [0, 3, 400], [1, 4, 400], [0, 2, 399]]
---
stand_in: false
faults:
- {at: 15.5816s, do: latest_reader, node: 1}
- {at: 1.8405s, until: 1.9098s, do: crowded_disk, node: 0, free: 0.02}
