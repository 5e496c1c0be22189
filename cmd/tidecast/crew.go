package main

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"tidecast"
	"tidecast/internal/api/client"
	"tidecast/internal/base/site"
)

func newCrewCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "crew [NAME]",
		Short: "On the post, list the crews, or change one's call sign, teams, duty or role",
		Long:  "NAME is a call sign, or the name that a tablet was enrolled under. The columns are the call sign, that name, the duty, the teams, and a word for an observer.",
		Example: "  tidecast crew 'Boat 5' --off-duty\n  tidecast crew 'Spare 2' --call-sign 'Boat 5' --team North\n" +
			"  tidecast crew 'Boat 7' --team -   # in no team\n  tidecast crew HQ --observer",
		Args: arguments(0, 1),
	}
	flags := cmd.Flags()
	sign, teams := flags.String("call-sign", "", "call it by this `name` from now on"), flags.StringArray("team", nil, "put it in this `team` and no other; repeat for more")
	isOff, isOn := flags.Bool("off-duty", false, "stop listing it as silent or missing"), flags.Bool("on-duty", false, "undo --off-duty")
	observes, isCrew := flags.Bool("observer", false, "let it fall behind, so that its slow link does not slow the others"), flags.Bool("no-observer", false, "undo --observer")
	asJSON := flags.Bool("json", false, "print JSON")
	cmd.MarkFlagsMutuallyExclusive("off-duty", "on-duty")
	cmd.MarkFlagsMutuallyExclusive("observer", "no-observer")
	return asClientOfOne(cmd, func(post *client.Client, args []string) error {
		duty := map[[2]bool]string{{true, false}: site.OffDuty, {false, true}: site.OnDuty}[[2]bool{*isOff, *isOn}]
		role := map[[2]bool]string{{true, false}: site.ObserverRole, {false, true}: site.CrewRole}[[2]bool{*observes, *isCrew}]
		changes := [][2]string{{site.RoleField, role}, {site.CallSignField, *sign}, {site.TeamsField, strings.Join(*teams, ", ")}, {site.DutyField, duty}}
		changes = slices.DeleteFunc(changes, func(c [2]string) bool { return c[1] == "" })
		if len(changes) > 0 && len(args) == 0 {
			return errors.New("name the crew to change")
		}
		crews, err := crewsAt(cmd, post, args)
		for i := 0; err == nil && i < len(changes); i++ {
			label := tidecast.Label{Subject: site.RosterSubject(crews[0].Name, changes[i][0])}
			_, err = publishOne(cmd, post, tidecast.Publisher{}, label, changes[i][1])
		}
		if err == nil && len(changes) > 0 {
			changed := crews[0].Number
			crews, err = crewsAt(cmd, post, nil)
			crews = slices.DeleteFunc(crews, func(m tidecast.Member) bool { return m.Number != changed })
		}
		if slices.ContainsFunc(crews, func(m tidecast.Member) bool { return m.Unsure }) {
			notice(cmd, "the post cannot read all of the changes just now, so these call signs, teams and duties may be OUT OF DATE")
		}
		if err != nil {
			return err
		} else if *asJSON {
			return json.NewEncoder(cmd.OutOrStdout()).Encode(crews)
		}
		out := newOutput(cmd.OutOrStdout())
		for _, m := range crews {
			duty := map[bool]string{true: "off duty", false: "on duty"}[m.OffDuty]
			role := map[bool]string{true: "\t" + site.ObserverRole}[m.Observer]
			out.add(fmt.Appendf(nil, "%s\t%s\t%s\t%s%s\n", cell(cmp.Or(m.CallSign, m.Name)), cell(m.Name), duty, cell(strings.Join(m.Teams, ", ")), role))
		}
		return out.flush()
	})
}

// crewsAt has the members in good standing, or the one that a name means.
func crewsAt(cmd *cobra.Command, post *client.Client, names []string) ([]tidecast.Member, error) {
	status, err := post.Status(cmd.Context())
	if err != nil {
		return nil, err
	} else if status.Role != "post" {
		return nil, fmt.Errorf("%s is not the post, which alone lists and changes the crews", status.Name)
	}
	all, err := post.Members(cmd.Context())
	if all = slices.DeleteFunc(all, func(m tidecast.Member) bool { return !m.Listed || m.Revoked }); err != nil || len(names) == 0 {
		return all, err
	}
	crews := make([]site.Crew, len(all))
	for i, m := range all {
		crews[i] = site.Crew{Member: site.Member{ID: site.ID(i), Name: m.Name}, CallSign: cmp.Or(m.CallSign, m.Name)}
	}
	meant, _, err := site.Addressed(names, crews, func(*site.Member) bool { return false })
	if err != nil {
		return nil, err
	} else if len(meant) > 1 { // as after a split
		return nil, fmt.Errorf("the tablets %q and %q both have that call sign: name one of them", all[meant[0]].Name, all[meant[1]].Name)
	}
	return all[meant[0]:][:1], nil
}

// publishOne retries for as long as publish does.
func publishOne(cmd *cobra.Command, post *client.Client, from tidecast.Publisher, label tidecast.Label, text string) (seq uint64, err error) {
	bodies := make(chan []byte, 1)
	bodies <- []byte(text)
	close(bodies)
	err = post.Publish(cmd.Context(), tidecast.Stream{
		Publisher: from, Bodies: bodies, Label: tidecast.Labelling{Label: label}.Of, Patience: time.Minute, Report: func(a tidecast.Attempt) { seq = a.Cursor.Seq },
	})
	return seq, err
}
