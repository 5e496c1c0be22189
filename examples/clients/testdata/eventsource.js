// Prints what npm's EventSource hears, in the form that follow.js does.
import {EventSource} from "eventsource";

const [url, cursor] = process.argv.slice(2);
const source = new EventSource(`${url}/v1/updates?after=${cursor}`);
for (const [name, kind] of [["message", "update"], ["place", "place"]]) {
  source.addEventListener(name, event => console.log(JSON.stringify({...JSON.parse(event.data), kind})));
}
