package site

import (
	"fmt"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"
)

const (
	// MaxName is the longest name in bytes.
	MaxName = 64
	// PostName is what `tidecast site init` calls the post.
	PostName = "post"
)

// CleanName undoes the differences that a reader cannot see: spacing, how accents are composed, and
// invisible marks, some of which would reverse the rest of a line that shows the name.
func CleanName(typed string) string {
	visible := strings.Map(func(r rune) rune {
		if unicode.Is(unicode.Bidi_Control, r) || strings.ContainsRune("\u00ad\u200b\u2060\ufeff", r) {
			return -1
		}
		return r
	}, typed)
	return strings.Join(strings.Fields(norm.NFC.String(visible)), " ")
}

// FolderName is a name's letters and digits in lower case, with hyphens between the words. It is
// safe in a path and a shell. No two members of a site share one.
func FolderName(name string) string {
	words := strings.FieldsFunc(strings.ToLower(CleanName(name)), func(r rune) bool {
		return !unicode.In(r, unicode.Letter, unicode.Number, unicode.Mark)
	})
	return strings.Join(words, "-")
}

// NameKey is equal for names whose folders a disk that ignores case would take for one. Lower case alone keeps
// some letters apart, such as the two forms of sigma.
func NameKey(name string) string {
	return strings.Map(func(r rune) rune {
		least := r
		for other := unicode.SimpleFold(r); other != r; other = unicode.SimpleFold(other) {
			least = min(least, other)
		}
		return least
	}, FolderName(name))
}

// SameName reports that no site could enrol both.
func SameName(a, b string) bool { return NameKey(a) == NameKey(b) }

// CheckName says why a member cannot have a name.
func CheckName(name string) error {
	switch {
	case !utf8.ValidString(name) || strings.ContainsRune(name, utf8.RuneError):
		return fmt.Errorf("the name %q is not UTF-8 text; save the file as CSV UTF-8", name)
	case strings.ContainsFunc(name, unicode.IsControl):
		return fmt.Errorf("the name %q holds a control character", name)
	case len(name) > MaxName:
		return fmt.Errorf("the name %.80q is longer than %d bytes", name, MaxName)
	case FolderName(name) == "":
		return fmt.Errorf("the name %q has no letter or digit", name)
	}
	return nil
}
