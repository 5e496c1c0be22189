package places

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"tidecast/internal/base/site"
)

var (
	plainlyPost = regexp.MustCompile(`^(the-)?(command-?)?post$`)
	// "Post (fire station)" is the post. "Post Office", "Post-Office" and "Aid post" are not.
	describedPost = regexp.MustCompile(`(?i)command\W?post|^post( ?[(\[:,–—]| -|- )\D|[(\[]post[)\]]`)
	headquarters  = regexp.MustCompile(`^cp$|(^|-)(hq|headquarters|icp|incident-command)(-|$)|^command$`)
	standIn       = regexp.MustCompile(`(^|-)(spare|backup|back-up|reserve|alternate|alternative|old|former|relay|near)(-|$)`)
)

// signsOfPost are the ways to know the post, the surest first.
func (l *list) signsOfPost(wanted string) []func(Place) bool {
	folded := func(p Place) string { return site.FolderName(p.Name) }
	if wanted != "" {
		wanted = site.FolderName(wanted)
		return []func(Place) bool{
			func(p Place) bool { return folded(p) == wanted },
			func(p Place) bool { return strings.Contains("-"+folded(p)+"-", "-"+wanted+"-") },
		}
	}
	given := func(p Place) string { return site.FolderName(l.given[p.Name]) }
	described := func(p Place) bool {
		return describedPost.MatchString(l.given[p.Name]) && !standIn.MatchString(given(p))
	}
	commands := func(p Place) bool { return headquarters.MatchString(given(p)) && !standIn.MatchString(given(p)) }
	// Another cell may as well say whom a place reports to, so it is no surer than a name.
	named := described
	if !slices.ContainsFunc(l.places, described) {
		named = commands
	}
	return []func(Place) bool{
		func(p Place) bool { return plainlyPost.MatchString(given(p)) },
		func(p Place) bool { return l.calledPost[p.Name] && (described(p) || commands(p)) },
		func(p Place) bool { return l.calledPost[p.Name] || named(p) },
	}
}

func (l *list) putPostFirst(wanted string) error {
	for _, isPost := range l.signsOfPost(wanted) {
		at := slices.IndexFunc(l.places, isPost)
		if at < 0 {
			continue
		}
		post := l.places[at]
		l.places = slices.Delete(l.places, at, at+1)
		if rival := slices.IndexFunc(l.places, isPost); rival >= 0 {
			return fmt.Errorf("both %q and %q may be the post; say which with --post, or with a scenario's key post", post.Name, l.places[rival].Name)
		}
		l.places = slices.Insert(l.places, 0, post)
		return nil
	}
	if wanted != "" {
		return fmt.Errorf("no place is named %.80q, to be the post", wanted)
	}
	l.notes = append(l.notes, "No place is called the post, so the first was taken for it. If that is wrong, name it with --post.")
	return nil
}
