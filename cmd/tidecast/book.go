package main

import (
	"bufio"
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"tidecast/internal/api/client"
	"tidecast/internal/api/sample"
)

func newBookCommand() *cobra.Command {
	set := &cobra.Command{
		Use:   "set SAMPLE",
		Short: "Make a book from a file of updates, and have the site use it",
		Long: `Make a book from a file with one update to a line, or from what "tidecast subscribe --json" has printed.
It says what the book would gain, lists the sample's words that it would keep, and asks. The post then pauses for about a second.`,
		Example: "  tidecast subscribe --json --count 3000 > sample.ndjson\n  tidecast book set sample.ndjson",
		Args:    arguments(1, 1),
	}
	yes := set.Flags().Bool("yes", false, "do not ask")
	reset := &cobra.Command{Use: "reset", Short: "Go back to the built-in book alone", Args: arguments(0, 0)}
	return newParentCommand("book", "At a running post, fit more of the site's own updates in each packet",
		asClient(set, func(node *client.Client, args []string) error {
			stored, err := offerBook(set, args[0], *yes)
			if err != nil {
				return err
			}
			return setBook(set, node, stored)
		}),
		asClient(reset, func(node *client.Client, _ []string) error { return setBook(reset, node, nil) }),
	)
}

func offerBook(cmd *cobra.Command, path string, yes bool) ([]byte, error) {
	updates, err := sample.Read(path)
	if err != nil {
		return nil, err
	}
	made, err := updates.Book()
	if err != nil {
		return nil, err
	}
	for i, word := range made.Words {
		made.Words[i] = strconv.Quote(word)
	}
	cmd.PrintErrf("A listener who guesses one of these words of the sample may learn, from an update's length, that it is there:\n\n%s\n\n", strings.Join(made.Words, " "))
	cmd.PrintErrf("With this book a packet would hold about %.1f such updates, and with the built-in one alone %.1f.\n", made.With, made.Without)
	if !yes {
		cmd.PrintErr("Every tablet and stick keeps a book for good. Use it? [y/N] ")
		answer, _ := bufio.NewReader(cmd.InOrStdin()).ReadString('\n') // no answer is no
		if answer = strings.ToLower(strings.TrimSpace(answer)); answer != "y" && answer != "yes" {
			return nil, errors.New("the book was not set; answer y, or give --yes")
		}
	}
	return made.Stored, nil
}

func setBook(cmd *cobra.Command, node *client.Client, stored []byte) error {
	status, err := node.SetBook(cmd.Context(), stored)
	if err == nil {
		_, err = fmt.Fprintf(cmd.OutOrStdout(), "The site uses %s.\n", describeBook(status.Book))
	}
	return err
}

func describeBook(name string) string {
	if name == "" {
		return "the built-in book"
	}
	return "its own book, " + name
}
