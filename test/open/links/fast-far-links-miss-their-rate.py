"""Two districts on links of 20,000 packets/s with 300 ms of latency get a quarter of their cut."""
from simulated import judge

along = [[node, node + 1, 20_000] for node in range(16) if node % 4 < 3]
across = [[node, node + 4, 20_000] for node in (0, 1, 2, 3, 8, 9, 10, 11)]
crossings = [[4, 8, 4000], [5, 9, 5000], [6, 10, 2000], [7, 11, 7000]]
judge(f"{{seed: 1, duration: 81s, nodes: 16, links: {along + across + crossings}, load: [{{pps: max}}],"
      " radio: {latency: 300ms, jitter: 2ms, loss: 0.01}}")
