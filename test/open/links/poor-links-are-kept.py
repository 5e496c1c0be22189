"""With no signal strength, 16 nodes whose cuts are all nearly equal get under 85% of what other links would carry."""
from simulated import judge

places = [[0, 0], [997, -647], [1347, -295], [1298, -148], [789, -1422], [1531, -506], [1346, -589], [1276, 51],
          [673, -1290], [1420, -1276], [701, -44], [455, -1190], [-77, -134], [2067, -944], [1002, -831], [242, -59]]
judge(f"{{seed: 33, duration: 85s, nodes: 16, radio: {{signal: false, loss: 0}}, positions: {places}, load: [{{pps: max}}]}}")
