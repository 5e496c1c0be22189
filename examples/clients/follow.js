// Prints a node's events as lines of JSON: node follow.js [URL [CURSOR]]
import {Client} from "./tidecast.js";

const [url, cursor] = process.argv.slice(2);
for await (const event of new Client(url, process.env.TIDECAST_TOKEN).follow(cursor)) console.log(JSON.stringify(event));
