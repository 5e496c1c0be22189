// node events.js COUNT UNITS prints events of about 1 KB that node-cot has made, one to a line.
import CoT from "@tak-ps/node-cot";

const [count, units] = process.argv.slice(2).map(Number);
for (let n = 1; n <= count; n++) {
  const event = CoT.from_geojson({
    type: "Feature", id: `boat-${n % units}`,
    properties: { type: "a-f-G", how: "m-g", callsign: `Łódź S&R <${n % units}>`, remarks: `${n} `.padEnd(500, "x"), stale: 600_000 },
    geometry: { type: "Point", coordinates: [-2.6 + n / 1e5, 51.5] },
  });
  console.log(event.to_xml().replaceAll("\n", " "));
}
