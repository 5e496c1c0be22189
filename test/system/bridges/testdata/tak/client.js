// node client.js PORT reads a TAK stream with node-cot, and prints what it finds. It reconnects, as ATAK does.
import net from "node:net";
import CoT from "@tak-ps/node-cot";

const DECLARATION = '<?xml version="1.0" encoding="UTF-8" standalone="yes"?>\n', END = "</event>";

async function read() {
  const socket = net.connect(+process.argv[2], "127.0.0.1").setEncoding("utf8");
  socket.write(CoT.ping().to_xml());
  let text = "";
  for await (const more of socket) {
    const events = (text + more).split(END);
    text = events.pop();
    for (const xml of events) {
      if (!xml.startsWith(DECLARATION + "<event")) throw new Error(`framed wrongly: ${xml}`);
      const { id, properties: { type, callsign, remarks } } = new CoT(xml + END).to_geojson();
      console.log(JSON.stringify({ id, type, callsign, number: parseInt(remarks) || 0 }));
    }
  }
}

for (;;) {
  await read().catch(error => { if (!error.syscall) throw error; });
  await new Promise(resolve => setTimeout(resolve, 50));
}
