# The old post answered a promoted spare's poll and then died, and the spare waited for its seat for ever.
name: "campaign-9910137"
seed: 9910137
duration: 18.2654s
nodes: 6
radio: {max_links: 4, latency: 2ms, jitter: 0s, loss: 0.1, byte_share: 0, connect_time: 500ms, rate_by_range: [[300, 400], [1500, 40]],
  loss_burst: 1, signal: true, signal_noise: 0, scan_loss: 0, clock_drift: 0}
disk: {sync_time: 50ms, capacity_mb: 0}
load:
  - {at: 0s, pps: 300, bytes: [100, 100]}
reports:
  - {at: 0s, every: 2s, until: 18.2654s, bytes: 60, urgent: false, subject: "position"}
events:
  - {at: 1.4897s, do: partition, nodes: [0, 2]}
  - {at: 1.6348s, do: churn, for: 461.3ms, share: 0.2}
  - {at: 4.28845s, do: promote, spare: 5}
  - {at: 7.0872s, do: heal}
  - {at: 8.7603s, do: link, a: 1, b: 3, pps: 0, loss: 0.7}
  - {at: 8.9298s, do: link, a: 1, b: 3, pps: 400, loss: 0.1}
  - {at: 9.1126s, do: link, a: 3, b: 4, pps: 40, loss: 0.7}
  - {at: 11.3978s, do: link, a: 3, b: 4, pps: 400, loss: 0.1}
  - {at: 11.3978s, do: crash, nodes: [2]}
  - {at: 11.3988s, do: restart, nodes: [2], disk: kept}
  - {at: 11.3988s, do: crash, nodes: [2]}
  - {at: 11.3998s, do: restart, nodes: [2], disk: kept}
  - {at: 11.4008s, do: heal}
  - {at: 11.4008s, do: power_loss, nodes: [0]}
links: [[0, 5, 400], [2, 5, 400], [2, 3, 400], [1, 3, 400], [3, 4, 400]]
---
stand_in: true
urgent_every: 50
retry_reports: 10
faults:
- {at: 52.6ms, until: 8.9967s, do: full_disk, node: 0}
- {at: 52.6ms, until: 8.9967s, do: failing_writes, node: 3, every: 2}
- {at: 52.6ms, until: 8.9967s, do: full_disk, node: 4}
- {at: 52.6ms, until: 8.9967s, do: failing_syncs, node: 0, every: 1}
- {at: 52.6ms, until: 8.9967s, do: failing_syncs, node: 4, every: 2}
- {at: 52.6ms, until: 8.9967s, do: failing_syncs, node: 3, every: 2}
- {at: 8.8518s, do: export, node: 5, stick: 1}
- {at: 11.3978s, do: import, node: 2, stick: 1}
- {at: 11.3988s, do: import, node: 2, stick: 1}
- {at: 542.3ms, do: cut_file, node: 0, places: [1.548507299257699]}
- {at: 7.3291s, do: cut_file, node: 0, places: [1.7896833661636018]}
- {at: 8.28845s, do: retry_old, node: 0}
- {at: 12.28845s, do: retry_old, node: 0}
- {at: 11.0872s, do: retry_old, node: 0}
- {at: 15.0872s, do: retry_old, node: 0}
- {at: 15.4008s, do: retry_old, node: 0}
