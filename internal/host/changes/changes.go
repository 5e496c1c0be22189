// Package changes logs conditions when they change, and bounds how often.
package changes

import (
	"context"
	"log/slog"
	"slices"
	"time"
)

// A topic may log burst changes at once, and earns another with each gap.
const (
	burst = 6
	gap   = 5 * time.Minute
)

// Condition is something that holds for a while, as it is to be logged.
type Condition struct {
	Level   slog.Level
	Message string
	// Attrs tell one condition from another. Details are only shown, so they may be figures that drift.
	Attrs, Details []slog.Attr
	// Cleared, if set, is logged when the condition ends.
	Cleared string
}

func (c Condition) equal(other Condition) bool {
	return c.Message == other.Message && slices.EqualFunc(c.Attrs, other.Attrs, slog.Attr.Equal)
}

// Log remembers what it has said of each topic.
type Log struct {
	logger *slog.Logger
	topics map[string]*topic
}

type topic struct {
	logged, seen []Condition
	unlogged     int       // changes since the last that was logged
	paidAt       time.Time // when its whole burst is back
}

// New returns a log that has said nothing.
func New(logger *slog.Logger) *Log { return &Log{logger, map[string]*topic{}} }

// Knows reports whether a topic has been noted.
func (l *Log) Knows(name string) bool { return l.topics[name] != nil }

// Note takes all the conditions that hold now under a topic. A topic that changes too often is
// logged late, as it then stands, and with a count. So the last word on it is always true in the end.
func (l *Log) Note(ctx context.Context, now time.Time, name string, holding ...Condition) {
	t := l.topics[name]
	if t == nil {
		t = new(topic)
		l.topics[name] = t
	}
	if !slices.EqualFunc(t.seen, holding, Condition.equal) {
		t.unlogged++
	}
	if t.seen = holding; t.unlogged == 0 || t.paidAt.Sub(now) > (burst-1)*gap {
		return
	}
	if t.unlogged > 1 {
		l.logger.LogAttrs(ctx, slog.LevelWarn, "changing too often to log each time", slog.String("topic", name), slog.Int("changes", t.unlogged))
	}
	for _, c := range t.logged {
		if c.Cleared != "" && !slices.ContainsFunc(holding, c.equal) {
			l.logger.LogAttrs(ctx, slog.LevelInfo, c.Cleared, c.Attrs...)
		}
	}
	for _, c := range holding {
		if !slices.ContainsFunc(t.logged, c.equal) {
			l.logger.LogAttrs(ctx, c.Level, c.Message, slices.Concat(c.Attrs, c.Details)...)
		}
	}
	if t.paidAt.Before(now) {
		t.paidAt = now
	}
	t.logged, t.unlogged, t.paidAt = holding, 0, t.paidAt.Add(gap)
}
