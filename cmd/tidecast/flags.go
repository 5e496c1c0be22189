package main

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// guardFlags has every flag refuse what would be misread: an empty value, as from an unset variable, and a second one that replaces the first.
func guardFlags(cmd *cobra.Command) {
	guard := func(flag *pflag.Flag) {
		if _, guarded := flag.Value.(*guardedFlag); !guarded && flag.NoOptDefVal == "" {
			_, isList := flag.Value.(pflag.SliceValue)
			// The package's services give a --state before the operator's own flags, and the drill a --listen.
			flag.Value = &guardedFlag{Value: flag.Value, name: flag.Name, mayRepeat: isList || flag.Name == "state" || flag.Name == "listen"}
		}
	}
	cmd.PersistentFlags().VisitAll(guard)
	cmd.Flags().VisitAll(guard)
	for _, child := range cmd.Commands() {
		guardFlags(child)
	}
}

type guardedFlag struct {
	pflag.Value
	mayRepeat   bool
	name, given string
}

func (f *guardedFlag) Set(typed string) error {
	switch {
	case strings.TrimSpace(typed) == "" && f.Type() != "stringSlice": // a list with commas may have nothing on it
		return fmt.Errorf("--%s is empty: give it a value, or leave it out", f.name)
	case f.name == "node" && f.given != "": // a list, whose first is preferred
		typed += "," + f.given
	case f.given != "" && f.given != typed && !f.mayRepeat:
		return fmt.Errorf("it was already given as %q, and can be given only once", f.given)
	}
	f.given = typed
	return f.Value.Set(typed)
}
