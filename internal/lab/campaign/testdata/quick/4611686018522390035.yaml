# A forced term accepted its parent's tail after the winning term had begun, and the checker dated that branch too early.
name: "campaign-4611686018522390035"
seed: 95002131
duration: 35.8939s
nodes: 7
radio: {max_links: 4, latency: 0s, jitter: 2ms, loss: 0, byte_share: 0, connect_time: 500ms, rate_by_range: [[300, 400], [1500, 40]],
  loss_burst: 1, signal: true, signal_noise: 0, scan_loss: 0, clock_drift: 0}
disk: {sync_time: 1ms, capacity_mb: 0}
load:
  - {at: 0s, pps: 20, bytes: [100, 100]}
  - {at: 17.5132s, pps: 14, bytes: [1, 3000]}
  - {at: 31.4123s, pps: 69, bytes: [1, 3000]}
reports:
  - {at: 0s, every: 2s, until: 35.8939s, bytes: 60, urgent: false, subject: "position"}
  - {at: 0s, every: 700ms, until: 35.8939s, bytes: 200, urgent: false, nodes: [6, 0]}
  - {at: 0s, every: 3s, until: 35.8939s, bytes: 40, urgent: true, nodes: [4, 3]}
  - {at: 0s, every: 2s, until: 35.8939s, bytes: 60, urgent: false, subject: "position"}
events:
  - {at: 3.8816s, do: partition, nodes: [1, 2, 3]}
  - {at: 4.73825s, do: promote, spare: 1}
  - {at: 6.6171s, do: partition, nodes: [2, 3, 4]}
  - {at: 7.3082s, do: heal}
  - {at: 8.198125s, do: promote, spare: 2}
  - {at: 9.5651s, do: partition, nodes: [2, 1, 4]}
  - {at: 11.1799s, do: partition, nodes: [0, 4, 1]}
  - {at: 11.3779s, do: crash, nodes: [5]}
  - {at: 11.8303s, do: restart, nodes: [5], disk: kept}
  - {at: 12.1909s, do: churn, for: 236.6ms, share: 0.5}
  - {at: 13.20735s, do: promote, spare: 0}
  - {at: 13.7423s, do: promote, spare: 2}
  - {at: 17.9195s, do: heal}
  - {at: 20.1174s, do: crash, nodes: [0]}
  - {at: 20.1184s, do: restart, nodes: [0], disk: kept}
  - {at: 26.9584s, do: crash, nodes: [0]}
  - {at: 26.9594s, do: restart, nodes: [0], disk: kept}
  - {at: 26.9604s, do: heal}
  - {at: 32.9604s, do: promote}
positions: [[0, 0], [239, -239], [-184, 309], [-216, -240], [424, -946], [148, -1268], [55, -39]]
---
stand_in: true
faults:
- {at: 10.8794s, until: 10.9622s, do: crowded_disk, node: 4, free: 0.08}
- {at: 10.1132s, until: 19.7081s, do: failing_syncs, node: 0, every: 10}
- {at: 14.1738s, until: 14.5436s, do: frozen_reader, node: 0}
- {at: 9.5651s, do: reuse_key, node: 0}
- {at: 12.3499s, do: reuse_key_at_next_post, node: 0}
- {at: 17.9195s, do: reuse_key, node: 0}
- {at: 20.1174s, do: import, node: 0, stick: 1}
- {at: 26.9584s, do: import, node: 0, stick: 1}
- {at: 18.3328s, do: rot, node: 0, stick: 1, places: [0.14006217515581532, 0.7173140794700592, 0.9605124676935741]}
- {at: 8.73825s, do: retry_old, node: 0}
- {at: 12.73825s, do: retry_old, node: 0}
- {at: 11.3082s, do: retry_old, node: 0}
- {at: 15.3082s, do: retry_old, node: 0}
- {at: 12.198125s, do: retry_old, node: 0}
- {at: 16.198125s, do: retry_old, node: 0}
- {at: 17.20735s, do: retry_old, node: 0}
- {at: 21.20735s, do: retry_old, node: 0}
- {at: 17.7423s, do: retry_old, node: 0}
- {at: 21.7423s, do: retry_old, node: 0}
- {at: 21.9195s, do: retry_old, node: 0}
- {at: 25.9195s, do: retry_old, node: 0}
- {at: 30.9604s, do: retry_old, node: 0}
- {at: 34.9604s, do: retry_old, node: 0}
