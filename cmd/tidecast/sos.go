package main

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"tidecast"
	"tidecast/internal/api/apiwire"
	"tidecast/internal/api/client"
	"tidecast/internal/api/picture"
	"tidecast/internal/base/site"
)

func newSOSCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "sos", Short: "On the post, list the calls for help that stand, and when each was marked as seen",
		Long: `List each SOS from a crew's map or ATAK, each report or chat that begins with "SOS" or "Mayday",
and each alarm that the post has heard through cot-in.`,
		Args: cobra.NoArgs,
	}
	cmd.AddCommand(sosSeen())
	return asClient(cmd, func(post *client.Client, _ []string) error {
		calls, err := standingCalls(cmd, post)
		for _, c := range calls {
			seen := "NOT SEEN"
			if !c.Seen.IsZero() {
				seen = "seen " + c.Seen.UTC().Format(timeLayout)
			}
			fmt.Fprintf(cmd.OutOrStdout(), "%d\t%s\t%s\t%s\t%s\n", c.Seq, c.Time.UTC().Format(timeLayout), cell(cmp.Or(c.CallSign, c.Sender)), seen, cell(c.Text))
		}
		if len(calls) > 0 && calls[0].Partial {
			notice(cmd, "%s", apiwire.CallsInDoubt)
		}
		if slices.ContainsFunc(calls, func(c apiwire.Call) bool { return c.Seq == 0 }) {
			notice(cmd, "the post has heard the calls with the number 0, and cannot publish them yet: answer those by voice radio")
		}
		return err
	})
}

// standingCalls does not take a post that is unsure of its list for one that gives no answer.
func standingCalls(cmd *cobra.Command, post *client.Client) ([]apiwire.Call, error) {
	calls, err := post.Calls(cmd.Context())
	if errors.Is(err, client.ErrBusy) && strings.Contains(err.Error(), apiwire.CallsInDoubt) {
		err = errors.New(apiwire.CallsInDoubt)
	}
	return calls, err
}

func sosSeen() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "seen N CREW [REPLY]",
		Short: "Tell the crew that sent SOS number N that a person has seen it, and send it any reply",
		Long: "Each goes as an order to that crew alone, and its number is printed for `tidecast order status`.\nIt takes the crew too, since after a branch the number may be another's.\n" +
			"A device that the post hears through cot-in is told nothing. Its mark covers its repeats for five to ten minutes.",
		Args: arguments(2, 3),
	}
	return asClient(cmd, func(post *client.Client, args []string) error {
		calls, err := standingCalls(cmd, post)
		at := slices.IndexFunc(calls, func(c apiwire.Call) bool {
			caller := site.Crew{Member: site.Member{Name: c.Sender}, CallSign: cmp.Or(c.CallSign, c.Sender)}
			return strconv.FormatUint(c.Seq, 10) == args[0] && caller.CallSign != "" && (caller.IsNamedBy(args[1]) || c.Sender != "" && site.SameName(c.Sender, args[1]))
		})
		if err != nil {
			return err
		} else if at < 0 && len(calls) > 0 && calls[0].Partial {
			return fmt.Errorf("no SOS with the number %.20q from %.80q is listed, but %s", args[0], args[1], apiwire.CallsInDoubt)
		} else if at < 0 {
			return fmt.Errorf("no SOS with the number %.20q from %.80q stands: `tidecast sos` lists those that do", args[0], args[1])
		}
		label, words := tidecast.Label{Subject: picture.AnswerTo(calls[at].Name)}, picture.SeenWords
		hasTablet := calls[at].Sender != ""
		if hasTablet {
			label.To = tidecast.To(calls[at].Sender)
		}
		if len(args) > 2 && !hasTablet {
			return errors.New("no reply can reach it, since the post has only heard it through cot-in: mark it with none, and use the voice radio")
		} else if len(args) > 2 {
			label.Subject, words = label.Subject+"/"+rand.Text(), args[2]
		} else if !calls[at].Seen.IsZero() {
			notice(cmd, "it is marked already")
			return nil
		}
		seq, err := publishOne(cmd, post, tidecast.Publisher{Urgent: hasTablet}, label, words)
		if err == nil && !hasTablet {
			notice(cmd, "it is marked, but the caller has no tablet and is not told")
		} else if err == nil {
			_, err = fmt.Fprintln(cmd.OutOrStdout(), seq)
		}
		return err
	})
}
