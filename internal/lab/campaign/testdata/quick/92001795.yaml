# A tablet's only file of acknowledgements was cut just before it crashed.
name: "campaign-92001795"
seed: 92001795
duration: 30.0258s
nodes: 8
radio: {max_links: 4, latency: 20ms, jitter: 2ms, loss: 0, byte_share: 0, connect_time: 500ms, rate_by_range: [[300, 400], [1500, 40]],
  loss_burst: 1, signal: true, signal_noise: 0, scan_loss: 0, clock_drift: 0}
disk: {sync_time: 1ms, capacity_mb: 0}
load:
  - {at: 0s, pps: 200, feed: "generated-mixed"}
  - {at: 7.8767s, pps: 28, bytes: [2000, 20000]}
  - {at: 15.7871s, pps: 2, bytes: [1, 200]}
events:
  - {at: 2.4614s, do: partition, nodes: [1, 6, 7, 4]}
  - {at: 3.937s, do: partition, nodes: [0, 2]}
  - {at: 4.75695s, do: promote, spare: 1}
  - {at: 5.1704s, do: pause, nodes: [0, 1, 2]}
  - {at: 5.1917s, do: resume, nodes: [0, 1, 2]}
  - {at: 7.0525s, do: heal}
  - {at: 9.6067s, do: pause, nodes: [1]}
  - {at: 9.8132s, do: resume, nodes: [1]}
  - {at: 10.6705s, do: churn, for: 418.2ms, share: 0.2}
  - {at: 13.4268s, do: pause, nodes: [6]}
  - {at: 13.6418s, do: resume, nodes: [6]}
  - {at: 14.3824s, do: crash, nodes: [0]}
  - {at: 14.3834s, do: restart, nodes: [0], disk: kept}
  - {at: 14.977s, do: link, a: 2, b: 3, pps: 0, loss: 0.3}
  - {at: 15.0377s, do: link, a: 2, b: 3, pps: 377, loss: 0}
  - {at: 18.0159s, do: crash, nodes: [0]}
  - {at: 18.0169s, do: restart, nodes: [0], disk: kept}
  - {at: 18.0179s, do: crash, nodes: [2]}
  - {at: 18.0189s, do: heal}
  - {at: 24.0189s, do: promote}
links: [[6, 7, 200], [5, 7, 200], [4, 6, 200], [3, 4, 200], [1, 6, 200], [2, 3, 200], [0, 7, 200]]
---
stand_in: true
urgent_every: 50
faults:
- {at: 2.4614s, do: reuse_key, node: 0}
- {at: 3.991766666s, do: reuse_key_at_next_post, node: 0}
- {at: 7.0525s, do: reuse_key, node: 0}
- {at: 9.2986s, do: export, node: 4, stick: 1}
- {at: 14.3824s, do: import, node: 0, stick: 1}
- {at: 18.0159s, do: import, node: 0, stick: 1}
- {at: 3.938s, do: usurp, node: 2}
- {at: 3.937s, do: revoke, node: 2}
- {at: 18.0179s, do: revoke, node: 2}
- {at: 11.2326s, do: cut_file, node: 0, places: [0.8593528809649127]}
- {at: 13.8604s, do: cut_file, node: 0, free: 0.5401292474520394, places: [1.838750097118729]}
- {at: 6.8303s, until: 6.8834s, do: dead_disk, node: 7}
- {at: 8.75695s, do: retry_old, node: 0}
- {at: 12.75695s, do: retry_old, node: 0}
- {at: 11.0525s, do: retry_old, node: 0}
- {at: 15.0525s, do: retry_old, node: 0}
- {at: 22.0189s, do: retry_old, node: 0}
- {at: 26.0189s, do: retry_old, node: 0}
- {at: 28.0189s, do: retry_old, node: 0}
