package cases

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"time"
)

// token is given to nodes that are started with one. The others ignore it.
const token = "the-audit's-own-token"

// client uses no proxy.
var client = &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 512, IdleConnTimeout: time.Second}}

func series(name string, count int) []string {
	labels := make([]string, count)
	for i := range labels {
		labels[i] = fmt.Sprint(name, "-", i+1)
	}
	return labels
}

func lines(labels []string) string {
	var text strings.Builder
	for _, label := range labels {
		text.WriteString(bodyOf(label) + "\n")
	}
	return text.String()
}

// told records what `tidecast publish` printed for these updates.
func (s *site) told(r result, labels ...string) result {
	numbers := strings.Fields(r.out)
	expect(r.err != nil || len(numbers) == len(labels), "publish printed %d numbers for %d updates", len(numbers), len(labels))
	for i, label := range labels {
		if i < len(numbers) {
			s.accepted[label] = append(s.accepted[label], must(strconv.Atoi(numbers[i])))
		} else {
			s.doubtful[label] = true
		}
	}
	return r
}

func (s *site) offer(i int, labels []string, flags ...string) result {
	return s.told(s.try(lines(labels), append([]string{"publish", s.at(i)}, flags...)...), labels...)
}

func (s *site) publish(i int, labels ...string) { s.publishAs("", i, labels...) }

// publishAs needs every update to be accepted.
func (s *site) publishAs(key string, i int, labels ...string) {
	var flags []string
	if key != "" {
		flags = []string{"--key", key}
	}
	r := s.offer(i, labels, flags...)
	expect(r.err == nil, "node %d did not accept %s: %v", i, labels[len(labels)-1], r)
}

// barred needs the node to accept nothing for a while.
func (s *site) barred(i int, why string) {
	r := s.offer(i, []string{fmt.Sprint("barred-", len(s.doubtful))}, "--patience", "5s")
	expect(r.err != nil, "node %d accepted an update, although %s", i, why)
}

type answer struct {
	code int
	body []byte
	err  error
}

func (a answer) String() string { return fmt.Sprintf("%d %.300s %v", a.code, a.body, a.err) }

// request may be called beside the script.
func (s *site) request(i int, method, path, key, body string) answer {
	ctx, stop := context.WithTimeout(s.ctx, patience)
	defer stop()
	request, err := http.NewRequestWithContext(ctx, method, "http://"+s.nodes[i].http.String()+path, strings.NewReader(body))
	if err != nil {
		return answer{err: err}
	}
	request.Header.Set("Authorization", "Bearer "+token)
	if key != "" {
		request.Header.Set("Idempotency-Key", key)
	}
	response, err := client.Do(request)
	if err != nil {
		return answer{err: err}
	}
	data, err := io.ReadAll(response.Body)
	_ = response.Body.Close() // it has been read to its end
	return answer{response.StatusCode, data, err}
}

func (a answer) seq() int {
	var outcome struct{ Seq int }
	_ = json.Unmarshal(a.body, &outcome) // 0 is no update's number
	return outcome.Seq
}

// put publishes over HTTP, retries as the manual says, and returns the number.
func (s *site) put(i int, key, label string) (seq int) {
	s.await(patience, func() string {
		a := s.request(i, "POST", "/v1/updates", key, bodyOf(label))
		expect(a.code/100 != 4, "node %d answered %s under the key %s with %v", i, label, key, a)
		seq = a.seq()
		return unless(a.code == http.StatusOK, "node %d answers %s with %v", i, label, a)
	})
	s.note("%s under the key %s is number %d at node %d", label, key, seq, i)
	s.accepted[label] = append(s.accepted[label], seq)
	return seq
}
