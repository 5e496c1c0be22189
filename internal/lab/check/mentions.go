package check

import (
	"regexp"
	"slices"
	"strconv"
	"strings"

	"tidecast/internal/lab/scenario"
)

// Phrase is part of a sentence of a Result. It may name a node or a moment, for a report to point at.
type Phrase struct {
	Text string
	Node *int
	AtS  *float64
}

// mention matches the ways in which this package's sentences name nodes and moments.
var mention = regexp.MustCompile(`\b(?:node \d+|nodes \d+(?:, \d+)+|(?:at |from |end \()([\d.]+ s)\b(?: to ([\d.]+ s))?)`)

// nameNodes puts the scenario's names into the result's sentences, and keeps their phrases.
func (j *judge) nameNodes() {
	r := j.result
	r.phrases = map[string][]Phrase{}
	lists := [][]string{r.Verdict, r.Problems, r.Notes}
	for _, verdict := range r.Promises.List() {
		lists = append(lists, r.Why[verdict.Name])
	}
	for _, sentences := range lists {
		for i, sentence := range sentences {
			phrases := r.parse(sentence)
			sentences[i] = joined(phrases)
			r.phrases[sentences[i]] = phrases
		}
	}
}

func (r *Result) parse(sentence string) (phrases []Phrase) {
	done := 0
	for _, match := range mention.FindAllStringSubmatchIndex(sentence, -1) {
		if match[2] < 0 {
			phrases = append(append(phrases, Phrase{Text: sentence[done:match[0]]}), r.nodesIn(sentence[match[0]:match[1]])...)
			done = match[1]
		}
		for span := range slices.Chunk(match[2:], 2) {
			if span[0] >= 0 {
				text := sentence[span[0]:span[1]]
				seconds, _ := strconv.ParseFloat(strings.TrimSuffix(text, " s"), 64) // clock wrote it
				phrases, done = append(phrases, Phrase{Text: sentence[done:span[0]]}, Phrase{Text: text, AtS: &seconds}), span[1]
			}
		}
	}
	return append(phrases, Phrase{Text: sentence[done:]})
}

// nodesIn takes "node 1" or "nodes 1, 2".
func (r *Result) nodesIn(text string) (phrases []Phrase) {
	word, numbers, _ := strings.Cut(text, " ")
	s, before := scenario.Scenario{Names: r.Names}, ""
	for number := range strings.SplitSeq(numbers, ", ") {
		node, _ := strconv.Atoi(number) // one that is too large is no node
		name := s.NameOf(node)
		if s.Names == nil && word == "nodes" {
			if name = number; phrases == nil {
				before = "nodes "
			}
		}
		phrases, before = append(phrases, Phrase{Text: before}, Phrase{Text: name, Node: &node}), ", "
	}
	return phrases
}

func joined(phrases []Phrase) string {
	var text strings.Builder
	for _, phrase := range phrases {
		text.WriteString(phrase.Text)
	}
	return text.String()
}

// Phrases splits one of the result's sentences.
func (r *Result) Phrases(sentence string) []Phrase {
	if phrases, known := r.phrases[sentence]; known {
		return phrases
	}
	return []Phrase{{Text: sentence}}
}

// FirstBreach is the earliest second at which a broken promise shows, if any has a time.
func (r *Result) FirstBreach() (second float64, found bool) {
	var times []float64
	for _, sentences := range r.Why {
		for _, sentence := range sentences {
			for _, phrase := range r.Phrases(sentence) {
				if phrase.AtS != nil {
					times = append(times, *phrase.AtS)
					break // a later one may be what it is measured against
				}
			}
		}
	}
	if s := r.Settled; s != nil { // these two are spelt out at their worst, or for the whole judged time
		if i := slices.IndexFunc(s.Windows, func(w Window) bool { return w.Share < leastShare }); i >= 0 && r.Why["rate"] != nil {
			times = append(times, s.Windows[i].FromS)
		}
		if r.Why["delay"] != nil {
			judged := r.Timeline.Seconds[min(int(s.FromS), len(r.Timeline.Seconds)):]
			late := slices.IndexFunc(judged, func(s Second) bool { return s.WorstLagS >= delayLimit.Seconds() })
			times = append(times, s.FromS+float64(max(late, 0)))
		}
	}
	if times == nil {
		return 0, false
	}
	return slices.Min(times), true
}
