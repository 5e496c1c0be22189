package main

import (
	"errors"

	"github.com/spf13/cobra"

	"tidecast"
)

func addLabelFlags(cmd *cobra.Command, l *tidecast.Labelling) {
	flags := cmd.Flags()
	flags.StringVar(&l.Subject, "subject", "", "`name` what the updates are about; the state keeps the latest of each subject")
	flags.StringVar(&l.SubjectFrom, "subject-from", "", "take each subject from this JSON `field`, such as id or properties.id; any --subject goes before it")
	flags.BoolVar(&l.Removes, "remove", false, "take the --subject out of the state; give no update")
	flags.DurationVar(&l.Expires, "expires", 0, "take each subject out of the state after this long with no newer update, such as 10m")
}

// chooseLabels refuses at once what no input could make right.
func (o *publishOptions) chooseLabels(cmd *cobra.Command, args []string) (err error) {
	if len(o.to) > 0 {
		o.labelling.To = tidecast.To(o.to...)
	}
	switch l := o.labelling; {
	case l.To != "" && !o.urgent:
		return errors.New("--to needs --urgent")
	case cmd.Flags().Changed("expires") && l.Expires <= 0:
		return errors.New("--expires must be above zero")
	case l.Removes && (l.Subject == "" || l.SubjectFrom != "" || l.Expires > 0 || len(args)+len(o.files) > 0 || o.follow != ""):
		return errors.New("--remove takes a --subject, and no update, --subject-from or --expires")
	case l.Expires > 0 && l.Subject+l.SubjectFrom == "":
		return errors.New("--expires needs --subject or --subject-from")
	}
	o.label, err = o.labelling.Rule()
	return err
}
