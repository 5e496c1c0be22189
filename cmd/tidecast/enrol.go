package main

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"tidecast/internal/api/client"
	"tidecast/internal/base/site"
	"tidecast/internal/host/enrol"
)

// enrolment is the flags that say which tablets to enrol.
type enrolment struct {
	count          int
	roster, column string
	teams          map[string]string // of the roster's names, once that is read
}

func addEnrolmentFlags(cmd *cobra.Command) *enrolment {
	var e enrolment
	cmd.Flags().IntVar(&e.count, "tablets", 0, "enrol this many tablets, named tablet-1 and up")
	cmd.Flags().StringVar(&e.roster, "roster", "", "enrol the tablets listed in this CSV `file`")
	cmd.Flags().StringVar(&e.column, "column", "name", "the `heading` of the roster's column of names")
	return &e
}

// listed returns the names that were typed or are in the roster; none for a count.
func (e *enrolment) listed(typed []string) ([]string, error) {
	switch {
	case e.count < 0 || e.count >= site.MaxMembers:
		return nil, fmt.Errorf("--tablets must be from 1 to %d", site.MaxMembers-1)
	case min(len(typed), 1)+min(e.count, 1)+min(len(e.roster), 1) != 1:
		return nil, errors.New("say which tablets in one way: names, --tablets N or --roster FILE")
	case e.roster == "":
		for n, name := range typed {
			if info, err := os.Stat(name); err == nil && info.Mode().IsRegular() {
				return nil, fmt.Errorf("%s is a file: to enrol the tablets in it, put --roster before it", name)
			}
			typed[n] = site.CleanName(name)
		}
		return typed, nil
	}
	file, err := os.Open(e.roster)
	if err != nil {
		return nil, err
	}
	names, teams, err := enrol.ReadNames(file, e.column)
	e.teams = teams
	if err := errors.Join(err, file.Close()); err != nil {
		return nil, fmt.Errorf("%s: %w", e.roster, err)
	}
	return names, nil
}

// pick returns the names to enrol beside members, and those members that a roster lists again.
func (e *enrolment) pick(listed []string, members []site.Member, changes site.Changes) (names []string, again []site.Member) {
	byKey := map[string]site.Member{}
	for _, member := range members {
		byKey[site.NameKey(member.Name)] = member
	}
	for _, name := range listed {
		// "Crew A+" is not "Crew A-". It is kept, for the site to refuse as a clash.
		if member := byKey[site.NameKey(name)]; e.roster != "" && strings.EqualFold(member.Name, name) {
			again = append(again, member)
		} else {
			names = append(names, name)
		}
	}
	for n := 1; len(names) < e.count; n++ {
		if name := fmt.Sprint("tablet-", n); byKey[site.NameKey(name)].Name == "" && !changes.IsCallSign(name) {
			names = append(names, name)
		}
	}
	return names, again
}

// teamSizes lets the operator see a misspelt team, or merged cells, which a spreadsheet saves only in their first row.
func (e *enrolment) teamSizes(names []string) string {
	var teams []string
	sizes := map[string]int{}
	for _, name := range names {
		for _, team := range (site.Member{Teams: e.teams[name]}).TeamNames() {
			if sizes[site.AddressKey(team)]++; sizes[site.AddressKey(team)] == 1 {
				teams = append(teams, team)
			}
		}
		if e.teams[name] == "" {
			sizes[""]++
		}
	}
	for i, team := range teams {
		teams[i] = fmt.Sprintf("%s (%d)", team, sizes[site.AddressKey(team)])
	}
	if len(teams) == 0 {
		return ""
	}
	return fmt.Sprintf("Teams: %s. In no team: %d.\n", strings.Join(teams, ", "), sizes[""])
}

func siteInit(office *enrol.Office) *cobra.Command {
	cmd := &cobra.Command{
		Use:     "init {--roster FILE | --tablets N | NAME...}",
		Short:   "Make a site: a folder of keys for the post and for each tablet",
		Example: "  tidecast site init --roster tablets.csv\n  tidecast site init --dir drill --tablets 30",
	}
	tablets := addEnrolmentFlags(cmd)
	cmd.RunE = func(_ *cobra.Command, args []string) error {
		listed, err := tablets.listed(args)
		if err != nil {
			return err
		}
		names, _ := tablets.pick(listed, nil, site.Changes{})
		if _, err := office.InitUntil(cmd.Context(), append([]string{site.PostName}, names...), tablets.teams); err != nil {
			return err
		}
		fmt.Fprintf(cmd.OutOrStdout(), "Made a site in %s. Tablets: %d.\n"+
			"On each member's machine, run `tidecast site install NAME FOLDER`, and then `tidecast node FOLDER`.\n"+
			"The post's is %s, and the first tablet's is %s.\n"+
			"Keep %s off the post and the tablets: it enrols and revokes.\n",
			*office, len(names), office.Folder(site.PostName), office.Folder(names[0]), enrol.AuthorityFile)
		if fmt.Fprint(cmd.OutOrStdout(), tablets.teamSizes(names)); len(names) == 1 {
			notice(cmd, "the post accepts nothing until it reaches two tablets; `tidecast site add` enrols another")
		}
		return nil
	}
	return cmd
}

func siteAdd(office *enrol.Office) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "add {--roster FILE | --tablets N | NAME...}",
		Short: "Enrol more tablets; names in a roster that are already enrolled are passed over",
	}
	tablets := addEnrolmentFlags(cmd)
	return asClient(cmd, func(post *client.Client, args []string) error {
		listed, err := tablets.listed(args)
		if err != nil {
			return err
		}
		used, changes, err := checkUpToDate(cmd.Context(), *office, post)
		if err != nil {
			return err
		}
		var authority *site.Authority
		var again []site.Member
		var clash error
		added, err := office.Add(cmd.Context(), tablets.teams, func(a *site.Authority) (names []string) {
			authority = a
			a.SkipTo(used)
			names, again = tablets.pick(listed, a.Members(), changes)
			if clash = checkNoCallSign(slices.DeleteFunc(slices.Clone(names), func(name string) bool { _, err := a.Find(name); return err == nil }), changes); clash != nil {
				return nil
			}
			return names
		})
		if err = errors.Join(err, clash); err != nil {
			return err
		}
		out := cmd.OutOrStdout()
		for _, tablet := range added {
			fmt.Fprintf(out, "Enrolled %s in %s\n", tablet.Name, office.Folder(tablet.Name))
		}
		for _, member := range again {
			if authority.Revoked(member.ID) {
				fmt.Fprintf(out, "%s stays revoked. Its replacement needs another name, and `tidecast crew` can then give it this call sign.\n", member.Name)
			} else if teams := tablets.teams[member.Name]; teams != "" && teams != member.Teams {
				fmt.Fprintf(out, "%s is enrolled already, so the roster has not changed its teams. `tidecast crew` does that.\n", member.Name)
			}
		}
		if len(added) == 0 {
			fmt.Fprintln(out, "The roster has no new names.")
		}
		// Enrolling before any post runs is usual, so this is no failure.
		if err := post.SetRoster(cmd.Context(), append(authority.SignedRoster(), authority.Census()...)); err != nil {
			notice(cmd, "no running post took the new roster: %v", err)
		}
		fmt.Fprintf(out, "If the post or a spare runs from another folder, copy %s there from %s.\n"+
			"Replace any backup of %s: an older one would give the same numbers out again.\n",
			enrol.RosterFile, *office, enrol.AuthorityFile)
		return nil
	})
}
