package check

import (
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"time"
)

const (
	// reasonsShown is how many breaches of one promise are spelt out.
	reasonsShown = 4
	// tabletsNamed is how many tablets a sentence's text lists. Its phrases have them all.
	tabletsNamed = 8
)

// The kinds of finding that are not the breach of a promise.
const (
	KindVerdict = "verdict"
	KindProblem = "problem"
	KindNote    = "note"
)

// Finding is one thing that the checker has to say of a run.
type Finding struct {
	// Kind is the name of the promise that is broken, or one of the other kinds.
	Kind string `json:"kind"`
	// Nodes are all that it is about, and AtS is when it first showed.
	Nodes []int    `json:"nodes,omitempty"`
	AtS   *float64 `json:"at_s,omitempty"`
	Text  string   `json:"text"`
	// Phrases is the text in parts, for a report to point at its nodes and times.
	Phrases []Phrase `json:"-"`
}

// Phrase is part of a finding. It may name a node or a time, or stand for the rest of a long list.
type Phrase struct {
	Text string
	Node *int
	AtS  *float64
	Rest []Phrase
}

// These, and a time.Duration since the run's start, are the values that a finding points at.
type (
	oneNode int
	tablets []int
)

var formatVerb = regexp.MustCompile(`%[^a-zA-Z%]*[a-zA-Z]|%%`)

// finding works as fmt.Sprintf does.
func (j *judge) finding(format string, args ...any) (f Finding) {
	done := 0
	for _, span := range formatVerb.FindAllStringIndex(format, -1) {
		f.append(Phrase{Text: format[done:span[0]]})
		verb := format[span[0]:span[1]]
		if done = span[1]; verb == "%%" {
			f.append(Phrase{Text: "%"})
			continue
		}
		switch arg := args[0].(type) {
		case oneNode:
			f.Nodes = append(f.Nodes, int(arg))
			f.append(j.name(int(arg)))
		case tablets:
			f.Nodes = append(f.Nodes, arg...)
			f.append(j.list(arg)...)
		case time.Duration:
			seconds := inSeconds(arg)
			if f.append(Phrase{Text: clock(arg), AtS: &seconds}); f.AtS == nil {
				f.AtS = &seconds
			}
		default:
			f.append(Phrase{Text: fmt.Sprintf(verb, arg)})
		}
		args = args[1:]
	}
	f.append(Phrase{Text: format[done:]})
	return f
}

func (f *Finding) append(phrases ...Phrase) {
	for _, phrase := range phrases {
		f.Text, f.Phrases = f.Text+phrase.Text, append(f.Phrases, phrase)
	}
}

func clock(at time.Duration) string { return fmt.Sprintf("%g s", inSeconds(at)) }

func inSeconds(at time.Duration) float64 {
	return float64(at.Round(time.Millisecond).Milliseconds()) / 1000
}

func (j *judge) name(node int) Phrase { return Phrase{Text: j.scenario.NameOf(node), Node: &node} }

// list gives "1 tablet (node 3)" or "12 tablets (nodes 1, 2 and 10 more)".
func (j *judge) list(nodes []int) []Phrase {
	if len(nodes) == 1 {
		return []Phrase{{Text: "1 tablet ("}, j.name(nodes[0]), {Text: ")"}}
	}
	opening := fmt.Sprintf("%d tablets (", len(nodes))
	if j.scenario.Names == nil {
		opening += "nodes "
	}
	var names []Phrase
	for _, node := range nodes {
		name := j.name(node)
		if j.scenario.Names == nil {
			name.Text = strconv.Itoa(node)
		}
		names = append(names, Phrase{Text: ", "}, name)
	}
	if names[0].Text = opening; len(nodes) > tabletsNamed {
		rest := Phrase{Text: fmt.Sprintf(" and %d more", len(nodes)-tabletsNamed), Rest: slices.Clone(names[2*tabletsNamed+1:])}
		names = append(names[:2*tabletsNamed], rest)
	}
	return append(names, Phrase{Text: ")"})
}

// breaches is the ways in which one promise was broken. A run can have millions, so only the first few are kept whole.
type breaches struct {
	first []breach
	// The others leave their number, their nodes and their earliest time.
	more     int
	nodes    map[int]bool
	earliest *time.Duration
}

type breach struct {
	format string
	args   []any
}

func (b *breaches) add(format string, args ...any) {
	if len(b.first) < reasonsShown {
		b.first = append(b.first, breach{format, args})
		return
	}
	if b.more++; b.nodes == nil {
		b.nodes = map[int]bool{}
	}
	for _, arg := range args {
		if node, is := arg.(oneNode); is {
			b.nodes[int(node)] = true
		} else if at, is := arg.(time.Duration); is && (b.earliest == nil || at < *b.earliest) {
			b.earliest = &at
		}
	}
}

// join adds those of another list.
func (b *breaches) join(other breaches) {
	for _, breach := range other.first {
		b.add(breach.format, breach.args...)
	}
	if other.more == 0 {
		return
	}
	b.more += other.more
	maps.Copy(other.nodes, b.nodes)
	if b.nodes = other.nodes; b.earliest == nil || other.earliest != nil && *other.earliest < *b.earliest {
		b.earliest = other.earliest
	}
}

// report adds the breaches to the result as findings of that kind, and says whether there are none.
func (j *judge) report(kind string, b breaches) *bool {
	for _, breach := range b.first {
		j.result.add(kind, j.finding(breach.format, breach.args...))
	}
	if b.more > 0 {
		format, args := "and %d more", []any{b.more}
		if len(b.nodes) > 0 {
			format, args = format+", at %v", append(args, tablets(slices.Sorted(maps.Keys(b.nodes))))
		}
		if b.earliest != nil {
			format, args = format+", from %v on", append(args, *b.earliest)
		}
		j.result.add(kind, j.finding(format, args...))
	}
	return new(len(b.first) == 0)
}

func (j *judge) note(format string, args ...any) { j.result.add(KindNote, j.finding(format, args...)) }

func (j *judge) problem(format string, args ...any) {
	j.result.add(KindProblem, j.finding(format, args...))
}

func (j *judge) conclude(format string, args ...any) {
	j.result.add(KindVerdict, j.finding(format, args...))
}

func (r *Result) add(kind string, f Finding) {
	f.Kind = kind
	r.Findings = append(r.Findings, f)
	switch kind {
	case KindVerdict:
		r.Verdict = append(r.Verdict, f.Text)
	case KindProblem:
		r.Problems = append(r.Problems, f.Text)
	case KindNote:
		r.Notes = append(r.Notes, f.Text)
	default:
		r.Why[kind] = append(r.Why[kind], f.Text)
	}
}

// Of returns the findings of one kind.
func (r *Result) Of(kind string) []Finding {
	return slices.DeleteFunc(slices.Clone(r.Findings), func(f Finding) bool { return f.Kind != kind })
}

// FirstBreach is the earliest second at which a broken promise shows, if any has a time.
func (r *Result) FirstBreach() (second float64, found bool) {
	for _, f := range r.Findings {
		if r.Why[f.Kind] != nil && f.AtS != nil && (!found || *f.AtS < second) {
			second, found = *f.AtS, true
		}
	}
	return second, found
}
