# Two tablets put their pieces of two blocks together after they had answered the poll, and those came back as recovered.
name: "campaign-43015045"
seed: 43015045
duration: 22.2878s
nodes: 3
radio: {max_links: 4, latency: 0s, jitter: 20ms, loss: 0, byte_share: 0, connect_time: 500ms, rate_by_range: [[300, 400], [1500, 40]],
  loss_burst: 1, signal: true, signal_noise: 0, scan_loss: 0, clock_drift: 0}
disk: {sync_time: 5ms, capacity_mb: 0}
load:
  - {at: 0s, pps: max, bytes: [1024, 1024]}
events:
  - {at: 1.68155s, do: snapshot, nodes: [0]}
  - {at: 4.5136s, do: link, a: 0, b: 2, pps: 40, loss: 0.7}
  - {at: 4.8804s, do: link, a: 0, b: 2, pps: 400, loss: 0}
  - {at: 10.1126s, do: power_loss, nodes: [0]}
  - {at: 12.0108s, do: partition, nodes: [1]}
  - {at: 14.4015s, do: heal}
  - {at: 17.5388s, do: restart, nodes: [0], disk: old}
  - {at: 17.5398s, do: heal}
positions: [[0, 0], [55, 151], [-264, -180]]
---
stand_in: true
urgent_every: 50
faults:
- {at: 1.6336s, do: latest_reader, node: 2}
- {at: 9.8657s, do: latest_reader, node: 0}
