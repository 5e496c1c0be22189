# A new site's post restarted while its files failed to open, and took its log for lost.
name: "campaign-771775"
seed: 771775
duration: 22.8686s
nodes: 5
radio: {max_links: 4, latency: 2ms, jitter: 2ms, loss: 0.05, byte_share: 0, connect_time: 500ms, rate_by_range: [[300, 400], [1500, 40]],
  loss_burst: 1, signal: true, signal_noise: 0, scan_loss: 0, clock_drift: 0}
disk: {sync_time: 5ms, capacity_mb: 0}
load:
  - {at: 0s, pps: 4, bytes: [1024, 1024], subjects: 600, removals: 0.1, expires: 8s}
  - {at: 4.576s, pps: 768, bytes: [1024, 1024], subjects: 600, removals: 0.1, expires: 8s}
  - {at: 6.046s, pps: 4, bytes: [1024, 1024], subjects: 600, removals: 0.1, expires: 8s}
reports:
  - {at: 0s, every: 700ms, until: 22.8686s, bytes: 200, urgent: false, nodes: [3]}
  - {at: 0s, every: 10s, until: 22.8686s, bytes: 20000, urgent: false, nodes: [4, 3]}
  - {at: 0s, every: 10s, until: 22.8686s, bytes: 20000, urgent: false, nodes: [3, 2, 1]}
  - {at: 0s, every: 2s, until: 22.8686s, bytes: 60, urgent: false, subject: "position"}
events:
  - {at: 808ms, do: snapshot, nodes: [4]}
  - {at: 2.753s, do: crash, nodes: [0]}
  - {at: 3.1345s, do: restart, nodes: [0], disk: kept}
  - {at: 3.5723s, do: power_loss, nodes: [4]}
  - {at: 9.6991s, do: link, a: 2, b: 4, pps: 0, loss: 0.7}
  - {at: 12.4895s, do: partition, nodes: [0, 1, 2]}
  - {at: 12.8252s, do: heal}
  - {at: 15.0963s, do: restart, nodes: [4], disk: old}
  - {at: 15.728s, do: link, a: 2, b: 4, pps: 348, loss: 0.05}
  - {at: 15.729s, do: heal}
links: [[2, 3, 400], [0, 2, 400], [0, 1, 400], [2, 4, 400]]
---
stand_in: false
urgent_every: 3
faults:
- {at: 13.6784s, until: 13.9447s, do: crowded_disk, node: 0, free: 0.2}
- {at: 2.7812s, do: dead_disk, node: 4}
- {at: 7.393s, do: cut_file, node: 4, places: [0.08107554813726581]}
- {at: 376.3ms, until: 9.7775s, do: failing_opens, node: 0, every: 1}
