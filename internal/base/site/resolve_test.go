package site

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

// drawnSite makes only the changes that a post, `crew` and `site add` would.
type drawnSite struct {
	members []Member
	changes Changes
	revoked map[ID]bool
}

func (s *drawnSite) HasLeft(m *Member) bool { return s.revoked[m.ID] }
func (*drawnSite) IsAppointed(*Member) bool { return false }

func (s *drawnSite) step(random *rand.Rand) {
	names := []string{"Boat 1", "boat-2", "Boat ３", "Boat 3", "Boat 4", "Heron", "North", "Boat 1" + Former, "Heron [Boat 1]", "[Boat 4]", "7", "7.0"}
	name, m := names[random.IntN(len(names))], s.members[random.IntN(len(s.members))]
	d := DirectoryOf(s.members, s.changes)
	field, value := CallSignField, name
	switch random.IntN(12) {
	case 0:
		if a := (Authority{members: s.members}); a.checkNewNames([]string{name}) == nil && !s.changes.IsCallSign(name) && len(d.byTeam[AddressKey(name)]) == 0 && !strings.ContainsAny(name, "([") {
			s.members = append(s.members, Member{ID: ID(len(s.members)), Name: name})
		}
		return
	case 1:
		s.revoked[m.ID] = s.revoked[m.ID] || random.IntN(4) == 0
		return
	case 2, 3, 4:
		field, value = DutyField, []string{OnDuty, OffDuty, OffDuty}[random.IntN(3)]
	case 5:
		field = TeamsField
	default:
		for _, other := range d.Yielding(name, s.HasLeft) {
			d.Remove(RosterSubject(other.Name, field))
		}
	}
	if subject := RosterSubject(m.Name, field); !s.revoked[m.ID] && d.Check(subject, value, s) == nil {
		d.Set(subject, value)
		s.changes = d.Changes()
	}
}

func TestEveryNameThatIsPrintedMeansItsMemberOrIsRefused(t *testing.T) {
	for seed := range uint64(60) {
		random, s := rand.New(rand.NewPCG(seed, 0)), &drawnSite{members: numberedBoats(3), revoked: map[ID]bool{}}
		for step := range 80 {
			s.step(random)
			d := DirectoryOf(s.members, s.changes)
			for _, m := range s.members {
				sign, shown := s.changes.CallSign(m.Name), s.changes.Show(m.Name)
				fail := func(what string, got ...any) {
					t.Fatalf("seed %d, step %d: %s takes %s for %v", seed, step, what, shown, got)
				}
				for _, name := range []string{shown, Exactly(m.Name), sign} {
					enrolled, err := d.AsEnrolled(name)
					if err == nil && AddressKey(enrolled) != AddressKey(m.Name) && !s.revoked[m.ID] && sign != m.Name+Former || err != nil && strings.HasSuffix(name, "]") {
						fail("revoking", name, enrolled, err)
					}
					if crew, err := d.Resolve(name, s.HasLeft); !s.revoked[m.ID] && (err != nil || crew.ID != m.ID) {
						fail("a change", name, crew.Name, err)
					}
					if ids, isTeam, _ := d.Addressed([]string{name}, s.HasLeft); !s.revoked[m.ID] && (!slices.Contains(ids, m.ID) || len(ids) > 1 && !isTeam) {
						fail("an order", name, ids)
					}
				}
			}
		}
	}
}

func TestTheCallSignOfAMemberThatTheRosterLacksMeansNoOther(t *testing.T) {
	d := NewDirectory(numberedBoats(5))
	d.LacksMembers = true
	d.Set(RosterSubject("Late", CallSignField), "Boat 4")
	ids, _, err := d.Addressed([]string{"Boat 4"}, oddOnes{}.HasLeft)
	_, revokeErr := d.AsEnrolled("Boat 4")
	if changeErr := d.Check(RosterSubject("Boat 3", CallSignField), "Boat 4", oddOnes{}); err == nil || revokeErr == nil || changeErr == nil {
		t.Errorf("an order is for %v, %v; revoking gives %v, and a change %v", ids, err, revokeErr, changeErr)
	}
	if ids, _, _ := d.Addressed([]string{"[Boat 4]"}, oddOnes{}.HasLeft); !slices.Equal(ids, []ID{4}) {
		t.Errorf("its enrolled name means %v", ids)
	}
}

func TestACallSignIsGivenOnlyToTheReportsThatFollowIt(t *testing.T) {
	subject := RosterSubject("Spare", CallSignField)
	n := Namings{subject: {subject, "Boat 1", 10}}
	if got := fmt.Sprintf("%q", []string{n.CallSignBefore(9, "Spare"), n.CallSignBefore(9, "Boat 1"), n.CallSignBefore(11, "Spare"), n.CallSignBefore(11, "Boat 1")}); got != `["" "" "Boat 1" "Boat 1 (former)"]` {
		t.Errorf("they are %s", got)
	}
}

func FuzzAShownNameGivesBackTheEnrolledOne(f *testing.F) {
	f.Add("Boat 5", "Spare [2]")
	f.Add("a [b", "[c")
	f.Fuzz(func(t *testing.T, sign, name string) {
		if sign, name = CleanName(sign), CleanName(name); CheckName(sign) != nil || CheckName(name) != nil || sign == name {
			return
		}
		for _, shown := range []string{Show(sign, name), Exactly(name)} {
			if got, _ := CutShown(shown, func(text string) bool { return text == CleanName(name) }); got != name && CleanName(shown) == shown {
				t.Errorf("%q gives %q", shown, got)
			}
		}
	})
}

func TestTheCallSignOfARevokedMemberMeansNoOther(t *testing.T) {
	s := &drawnSite{members: numberedBoats(5), revoked: map[ID]bool{3: true}}
	d := NewDirectory(s.members)
	d.Set(RosterSubject("Boat 2", CallSignField), "Heron")
	d.Set(RosterSubject("Boat 3", CallSignField), "Boat 2")
	ids, _, orderErr := d.Addressed([]string{"Boat 2"}, s.HasLeft)
	crew, err := d.Resolve("Boat 2", s.HasLeft)
	if orderErr == nil || err == nil || !strings.Contains(err.Error(), "is revoked") || !strings.Contains(err.Error(), "Heron [Boat 2]") {
		t.Errorf("an order is for %v, %v, and a change for %q, %v", ids, orderErr, crew.Name, err)
	}
	if crew, err := d.Resolve("Heron [Boat 2]", s.HasLeft); crew.ID != 2 {
		t.Errorf("its enrolled name means %q, %v", crew.Name, err)
	}
}
