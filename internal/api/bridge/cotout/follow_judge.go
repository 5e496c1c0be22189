package cotout

import (
	"tidecast"
	"tidecast/internal/api/standing"
)

// withJudge lends the picture's judge, and then shows the clients what that has changed.
func (f *follower) withJudge(use func(*standing.Judge)) {
	f.judging.Lock()
	defer f.judging.Unlock()
	for _, u := range f.picture.consult(use) {
		f.addReport(u)
	}
}

// consult returns the crews' reports that are now the latest on their subjects.
func (p *picture) consult(use func(*standing.Judge)) (reports []tidecast.Update) {
	p.mu.Lock()
	defer p.mu.Unlock()
	use(p.judge)
	due := p.judge.TakeChanges()
	for label := range due.Subjects {
		p.settle(label)
	}
	for subject := range due.Reports {
		if u, unsure := p.judge.Report(subject); !unsure && u.Cursor.Seq > 0 {
			reports = append(reports, u)
		}
	}
	p.allDue = p.allDue || due.All
	return reports
}
