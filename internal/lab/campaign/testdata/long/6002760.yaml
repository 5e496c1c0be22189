# The same as 8006585, after several restarts.
name: "campaign-6002760"
seed: 6002760
duration: 23.6138s
nodes: 5
radio: {max_links: 4, latency: 0s, jitter: 20ms, loss: 0, byte_share: 0, connect_time: 50ms, rate_by_range: [[300, 400], [1500, 40]],
  loss_burst: 1, signal: true, signal_noise: 0, scan_loss: 0, clock_drift: 0}
disk: {sync_time: 20ms, capacity_mb: 0}
load:
  - {at: 0s, pps: 300, bytes: [1024, 1024]}
events:
  - {at: 529.4ms, do: snapshot, nodes: [4]}
  - {at: 2.9738s, do: power_loss, nodes: [4]}
  - {at: 3.4398s, do: restart, nodes: [4], disk: old}
  - {at: 3.5635s, do: corrupt, nodes: [0]}
  - {at: 6.794s, do: link, a: 3, b: 4, pps: 0, loss: 0.3}
  - {at: 7.0743s, do: link, a: 3, b: 4, pps: 40, loss: 0}
  - {at: 11.1044s, do: partition, nodes: [0, 4]}
  - {at: 11.1235s, do: restart, nodes: [0], disk: kept}
  - {at: 18.4183s, do: crash, nodes: [0]}
  - {at: 18.4193s, do: restart, nodes: [0], disk: kept}
  - {at: 18.4774s, do: crash, nodes: [2]}
  - {at: 18.4784s, do: restart, nodes: [2], disk: kept}
  - {at: 18.6011s, do: crash, nodes: [3]}
  - {at: 18.6021s, do: restart, nodes: [3], disk: kept}
  - {at: 19.4944s, do: heal}
  - {at: 20.4378s, do: crash, nodes: [3]}
  - {at: 20.4388s, do: restart, nodes: [3], disk: kept}
  - {at: 20.4398s, do: crash, nodes: [2]}
  - {at: 20.4408s, do: restart, nodes: [2], disk: kept}
  - {at: 20.4418s, do: crash, nodes: [0]}
  - {at: 20.4428s, do: restart, nodes: [0], disk: kept}
  - {at: 20.4438s, do: heal}
links: [[3, 4, 200], [1, 4, 200], [2, 3, 200], [0, 4, 200]]
---
stand_in: true
urgent_every: 50
faults:
- {at: 8.4395s, until: 8.4778s, do: failing_writes, node: 4, every: 1}
- {at: 12.6789s, until: 13.0854s, do: noise, node: 0}
- {at: 18.6011s, do: import, node: 3, stick: 1}
- {at: 20.4378s, do: import, node: 3, stick: 1}
- {at: 7.9989s, do: rot, node: 3, stick: 1, places: [0.4505431747162485, 0.8605016003137731, 0.16163154979077]}
- {at: 11.5345s, do: export, node: 1, stick: 2}
- {at: 18.4774s, do: import, node: 2, stick: 2}
- {at: 20.4398s, do: import, node: 2, stick: 2}
- {at: 12.0157s, do: export, node: 2, stick: 2}
- {at: 18.4183s, do: import, node: 0, stick: 2}
- {at: 20.4418s, do: import, node: 0, stick: 2}
