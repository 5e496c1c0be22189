# The checker counted three promotions as one cause, since only one of them forced a term.
name: "campaign-4611686018527392982"
seed: 100005078
duration: 1m42.2469s
nodes: 10
radio: {max_links: 4, latency: 0s, jitter: 5ms, loss: 0.1, byte_share: 0, connect_time: 500ms, rate_by_range: [[300, 400], [1500, 40]],
  loss_burst: 1, signal: true, signal_noise: 0, scan_loss: 0, clock_drift: 0}
disk: {sync_time: 1ms, capacity_mb: 0}
load:
  - {at: 0s, pps: 30, feed: "generated-mixed"}
events:
  - {at: 269ms, do: move, nodes: [0, 9], by: [-374, 218], speed: 3448.2758620689656}
  - {at: 1.8585s, do: crash, nodes: [0]}
  - {at: 1.9527s, do: restart, nodes: [0], disk: empty}
  - {at: 4.0879s, do: partition, nodes: [6, 4, 7, 9, 5]}
  - {at: 4.1712s, do: promote}
  - {at: 4.6745s, do: power_loss, nodes: [0]}
  - {at: 4.6745s, do: power_loss, nodes: [1]}
  - {at: 4.6745s, do: power_loss, nodes: [2]}
  - {at: 4.6745s, do: power_loss, nodes: [3]}
  - {at: 4.6745s, do: power_loss, nodes: [4]}
  - {at: 4.6745s, do: power_loss, nodes: [5]}
  - {at: 4.6745s, do: power_loss, nodes: [6]}
  - {at: 4.6745s, do: power_loss, nodes: [7]}
  - {at: 4.6745s, do: power_loss, nodes: [8]}
  - {at: 4.6745s, do: power_loss, nodes: [9]}
  - {at: 5.0632s, do: restart, nodes: [6], disk: kept}
  - {at: 5.5087s, do: move, nodes: [0, 4, 6, 8], by: [150, -431], speed: 1619.89504905316}
  - {at: 5.705075s, do: promote, spare: 6}
  - {at: 5.7072s, do: restart, nodes: [0], disk: kept}
  - {at: 5.7268s, do: partition, nodes: [4, 2, 5, 9, 3]}
  - {at: 6.2434s, do: restart, nodes: [5], disk: kept}
  - {at: 6.2917s, do: restart, nodes: [8], disk: kept}
  - {at: 6.6466s, do: restart, nodes: [7], disk: kept}
  - {at: 7.106075s, do: promote, spare: 4}
  - {at: 7.117s, do: restart, nodes: [4], disk: kept}
  - {at: 7.127s, do: restart, nodes: [1], disk: kept}
  - {at: 7.127s, do: restart, nodes: [2], disk: kept}
  - {at: 7.127s, do: restart, nodes: [3], disk: kept}
  - {at: 7.127s, do: restart, nodes: [9], disk: kept}
  - {at: 8.9757s, do: partition, nodes: [0]}
  - {at: 9.3537s, do: heal}
  - {at: 11.2439s, do: crash, nodes: [5]}
  - {at: 11.2449s, do: restart, nodes: [5], disk: kept}
  - {at: 11.2449s, do: crash, nodes: [5]}
  - {at: 11.2459s, do: restart, nodes: [5], disk: kept}
  - {at: 11.2469s, do: heal}
  - {at: 17.2469s, do: promote}
positions: [[0, 0], [206, -794], [108, -582], [-82, 51], [722, -958], [-66, -547], [246, 411], [-96, 89], [-813, -54], [-764, -861]]
---
stand_in: true
faults:
- {at: 2.6173s, until: 4.9889s, do: crowded_disk, node: 8, free: 0.02}
- {at: 9.5493s, do: export, node: 0, stick: 1}
- {at: 11.2439s, do: import, node: 5, stick: 1}
- {at: 11.2449s, do: import, node: 5, stick: 1}
- {at: 5.5082s, until: 11.2459s, do: failing_reads, node: 9, every: 1}
- {at: 152.6ms, until: 384.4ms, do: failing_opens, node: 0, every: 1}
- {at: 8.1712s, do: retry_old, node: 0}
- {at: 12.1712s, do: retry_old, node: 0}
- {at: 9.705075s, do: retry_old, node: 0}
- {at: 13.705075s, do: retry_old, node: 0}
- {at: 11.106075s, do: retry_old, node: 0}
- {at: 15.106075s, do: retry_old, node: 0}
- {at: 13.3537s, do: retry_old, node: 0}
- {at: 17.3537s, do: retry_old, node: 0}
- {at: 15.2469s, do: retry_old, node: 0}
- {at: 19.2469s, do: retry_old, node: 0}
- {at: 21.2469s, do: retry_old, node: 0}
- {at: 25.2469s, do: retry_old, node: 0}
