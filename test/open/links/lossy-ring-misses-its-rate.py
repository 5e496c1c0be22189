"""A ring of 26 on links of 40 packets/s, whose losses come in runs, gets under 85% of its cut."""
from simulated import judge

ring = [[node, (node + 1) % 26, 40] for node in range(26)]
judge(f"{{seed: 1, duration: 2m, nodes: 26, links: {ring}, load: [{{pps: max}}], disk: {{sync_time: 20ms}},"
      " radio: {latency: 10ms, jitter: 5ms, loss: 0.2, loss_burst: 5}}")
