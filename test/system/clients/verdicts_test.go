package clients

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"tidecast"
	"tidecast/internal/testkit/meshtest"
)

type answer struct {
	code int
	body string
}

// answering gives those answers in turn.
func answering(t *testing.T, answers ...answer) *meshtest.Node {
	var asked atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_, _ = io.Copy(io.Discard, r.Body)
		a := answers[min(int(asked.Add(1)), len(answers))-1]
		w.Header().Set("Content-Type", "application/json")
		w.WriteHeader(a.code)
		_, _ = io.WriteString(w, a.body)
	}))
	t.Cleanup(server.Close)
	return &meshtest.Node{HTTP: server.Listener.Addr().String()}
}

var accepted = answer{http.StatusOK, `{"verdict":"accepted","seq":7}`}

func TestOnlyANodesRefusalWithNoAttemptInDoubtIsARefusal(t *testing.T) {
	t.Parallel()
	proxy, refused := answer{http.StatusBadGateway, "<html>"}, answer{http.StatusConflict, `{"verdict":"refused","reason":"not the post"}`}
	wanted := map[*program]string{}
	for _, language := range languages {
		for want, answers := range map[string][]answer{
			"Refusal: not the post":                           {refused},
			"Error: not known whether accepted: not the post": {proxy, refused},
			"Error: not known whether accepted: replaced":     {{http.StatusGatewayTimeout, `{"verdict":"unknown","reason":"replaced"}`}},
			"Error: not known whether accepted: the answer":   {{http.StatusOK, `{"login":"needed"}`}},
			"7 <nil>": {proxy, {http.StatusTooManyRequests, ""}, accepted},
		} {
			wanted[start(t, language.publish, answering(t, answers...), "order")] = want
		}
	}
	for publisher, want := range wanted {
		if got, err := publisher.try(); !strings.Contains(fmt.Sprint(got.Seq, " ", err), want) {
			t.Errorf("%s gave %+v, %v, want %q", publisher.cmd.Args[0], got, err, want)
		}
	}
}

// Each stands in for a line of 25 KB a second, without the wait.
func TestAPhotoGetsTheTimeThatASlowLineNeeds(t *testing.T) {
	t.Parallel()
	for _, words := range [][]string{
		{"python3", "-Bc", `import json, socket, sys, tidecast
send = socket.socket.sendall
def slowly(connection, data):
    assert len(data) / 25_000 < connection.gettimeout()
    send(connection, data)
socket.socket.sendall = slowly
print(json.dumps(tidecast.Client(sys.argv[1]).publish(bytes(10**6), sys.argv[2], 0)))`},
		{"node", "--input-type=module", "-e", `import {Client} from "./tidecast.js";
AbortSignal.timeout = ms => ms < 1e6 / 25 ? AbortSignal.abort() : new AbortController().signal;
console.log(JSON.stringify(await new Client(process.argv[1]).publish(new ArrayBuffer(1e6), process.argv[2], {}, 0)))`},
	} {
		if got := start(t, words, answering(t, accepted), "photo").next(); got.Seq != 7 {
			t.Errorf("%s gave %+v", words[0], got)
		}
	}
}

func TestAnOrderIsAddressedToSeveralNames(t *testing.T) {
	t.Parallel()
	post := meshtest.Start(t, 3).Nodes[0]
	for i, words := range [][]string{
		{"python3", "-Bc", `import json, sys, tidecast
print(json.dumps(tidecast.Client(sys.argv[1]).publish("Go", sys.argv[2], urgent="true", to=["Odd", "tablet 2"])))`},
		{"node", "--input-type=module", "-e", `import {Client} from "./tidecast.js";
console.log(JSON.stringify(await new Client(process.argv[1]).publish("Go", process.argv[2], {urgent: "true", to: ["Odd", "tablet 2"]})))`},
	} {
		order := tidecast.Cursor{Seq: uint64(start(t, words, post, fmt.Sprint("key ", i)).next().Seq)}
		if got, err := post.Receipts(order); got.To != tidecast.To("Odd", "tablet 2") {
			t.Errorf("%s published %+v, %v", words[0], got, err)
		}
	}
}

func TestNoClientTakesAnEmptyListOfCrewsForEverybody(t *testing.T) {
	t.Parallel()
	for _, words := range [][]string{
		{"python3", "-Bc", `import json, sys, tidecast
print(json.dumps(tidecast.Client(sys.argv[1]).publish("Evacuate", "order", urgent="true", to=[])))`},
		{"node", "--input-type=module", "-e", `import {Client} from "./tidecast.js";
console.log(JSON.stringify(await new Client(process.argv[1]).publish("Evacuate", "order", {urgent: "true", to: []})))`},
	} {
		if got, err := start(t, words, answering(t, accepted), "").try(); !strings.Contains(fmt.Sprint(err), "to is empty") {
			t.Errorf("%s gave %+v, %v", words[0], got, err)
		}
	}
	if (tidecast.Label{To: tidecast.To()}).Check(1) == nil {
		t.Error("Go takes it")
	}
}
