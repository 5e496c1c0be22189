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
	"tidecast/internal/host/sleep"
)

// crewPatience is how long a change of crew waits for the post.
const crewPatience = time.Minute

func newCrewCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "crew [NAME]",
		Short: "On the post, list the crews, or change one's call sign, teams, duty or role",
		Long: "NAME is a call sign, or else the name that a tablet was enrolled under. In brackets it is always the enrolled name.\n" +
			"The columns are the call sign, that name, the duty, the teams, and a word for an observer.",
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
		fields := [][2]string{{site.RoleField, role}, {site.CallSignField, *sign}, {site.TeamsField, strings.Join(*teams, ", ")}, {site.DutyField, duty}}
		fields = slices.DeleteFunc(fields, func(f [2]string) bool { return f[1] == "" })
		if len(fields) > 0 && len(args) == 0 {
			return errors.New("name the crew to change")
		}
		if err := checkIsPost(cmd, post, len(fields) > 0); err != nil {
			return err
		}
		crews, err := crewsAt(cmd, post)
		if err == nil && len(args) > 0 {
			crews, err = changeCrew(cmd, post, crews, args[0], fields)
		}
		if err != nil {
			return err
		} else if crews = crews.inGoodStanding(); crews.areUnsure() {
			notice(cmd, "the post cannot read all of the changes just now, so these call signs, teams and duties may be OUT OF DATE")
		}
		if *asJSON {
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

// crewList has the members as the post knows them.
type crewList []tidecast.Member

func (c crewList) inGoodStanding() crewList {
	return slices.DeleteFunc(slices.Clone(c), func(m tidecast.Member) bool { return !m.Listed || m.Revoked })
}

// directory has the revoked too, and knows of the unlisted, since their call signs must mean no other.
func (c crewList) directory(changes site.Changes) *site.Directory {
	var listed []site.Member
	for _, m := range c {
		if m.Listed {
			listed = append(listed, site.Member{ID: site.ID(m.Number), Name: m.Name, Teams: strings.Join(m.Teams, ", ")})
		}
	}
	d := site.DirectoryOf(listed, changes)
	d.LacksMembers = slices.ContainsFunc(c, func(m tidecast.Member) bool { return !m.Listed && !m.Revoked })
	return d
}

func (c crewList) areUnsure() bool {
	return slices.ContainsFunc(c, func(m tidecast.Member) bool { return m.Unsure })
}

func (c crewList) only(id site.ID) crewList {
	return slices.DeleteFunc(slices.Clone(c), func(m tidecast.Member) bool { return site.ID(m.Number) != id || !m.Listed })
}

// HasLeft and IsAppointed make it a site.Standings.
func (c crewList) HasLeft(m *site.Member) bool { return c.only(m.ID)[0].Revoked }

func (c crewList) IsAppointed(m *site.Member) bool {
	return m.ID == site.PostID || c.only(m.ID)[0].Appointed
}

func crewsAt(cmd *cobra.Command, post *client.Client) (crewList, error) {
	return post.Members(cmd.Context())
}

// checkIsPost can wait until it accepts. Before that, it may lack changes that another post has made.
func checkIsPost(cmd *cobra.Command, post *client.Client, waits bool) error {
	for until := time.Now().Add(crewPatience); ; {
		status, err := post.Status(cmd.Context())
		switch {
		case err != nil:
			return err
		case status.Role != "post":
			return fmt.Errorf("%s is not the post, which alone lists and changes the crews", status.Name)
		case status.Accepting || !waits:
			return nil
		case time.Now().After(until) || !sleep.For(cmd.Context(), 100*time.Millisecond):
			return fmt.Errorf("nothing is changed, since the post is not accepting: %s", status.Reason)
		}
	}
}

// crewChange is an update under site.RosterPrefix. With no value it is a removal.
type crewChange struct{ name, field, value string }

func (c crewChange) String() string {
	if c.value == "" {
		return fmt.Sprintf("%q has given up its call sign", c.name)
	}
	return fmt.Sprintf("%q has the %s %q", c.name, strings.ReplaceAll(c.field, "-", " "), c.value)
}

// planChanges tries all of them out, so that none is made if one would be refused.
func planChanges(d *site.Directory, crews crewList, crew site.Crew, fields [][2]string) (plan []crewChange, _ error) {
	for _, f := range fields {
		subject := site.RosterSubject(crew.Name, f[0])
		if f[0] == site.CallSignField {
			for _, other := range d.Yielding(f[1], crews.HasLeft) {
				if other.ID != crew.ID {
					d.Remove(site.RosterSubject(other.Name, f[0]))
					plan = append(plan, crewChange{other.Name, f[0], ""})
				}
			}
		}
		if err := d.Check(subject, f[1], crews); err != nil {
			return nil, fmt.Errorf("refused, and nothing is changed: %w", err)
		}
		d.Set(subject, f[1])
		plan = append(plan, crewChange{crew.Name, f[0], f[1]})
	}
	return plan, nil
}

// changeCrew returns the one that a name means, as it is afterwards.
func changeCrew(cmd *cobra.Command, post *client.Client, crews crewList, name string, fields [][2]string) (crewList, error) {
	changes, err := changesAt(cmd.Context(), post)
	if err != nil {
		return nil, err
	}
	changes.Unsure = false // a hole may last, and what is printed then says so
	directory := crews.directory(changes)
	crew, err := directory.Resolve(name, crews.HasLeft)
	if err != nil {
		return nil, err
	}
	plan, err := planChanges(directory, crews, crew, fields)
	if err != nil {
		return nil, err
	}
	for i, change := range plan {
		label := tidecast.Label{Subject: site.RosterSubject(change.name, change.field), Removes: change.value == ""}
		if _, err := publishOne(cmd, post, tidecast.Publisher{}, label, change.value); err != nil {
			for _, made := range plan[:i] {
				err = fmt.Errorf("%w; but %v", err, made)
			}
			return nil, err
		} else if label.Removes {
			notice(cmd, "%q, which is off duty, gives up that call sign, and is now called %q", change.name, directory.CallSign(change.name))
		}
	}
	crews, err = crewsAt(cmd, post)
	return crews.only(crew.ID), err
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
