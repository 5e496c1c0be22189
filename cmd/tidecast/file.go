package main

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"tidecast"
	"tidecast/internal/api/client"
)

func newFileCommand() *cobra.Command {
	return newParentCommand("file", "Send files to every tablet, in the room that the stream leaves",
		filePut(), fileGet(), fileList(), fileRemove())
}

func filePut() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "put PATH",
		Short: "Send a file from the post, named by the last part of its path",
		Long: `Send a file in whatever room the stream leaves, and print it as "file list" does once all of it is on
three disks. Only then does it replace any other of that name. If it is stopped, run it again:
the post never sends a part twice.`,
		Args: arguments(1, 1),
	}
	var upload client.Upload
	cmd.Flags().StringVar(&upload.Name, "name", "", "give the file this `name` instead")
	cmd.Flags().DurationVar(&upload.Patience, "patience", time.Minute, "give up once no post has been taking updates for this long; 0 is never")
	asJSON := cmd.Flags().Bool("json", false, "print it as JSON")
	return asClientOfAll(cmd, func(nodes client.Nodes, args []string) error {
		info, err := os.Stat(args[0])
		if err != nil {
			return err
		} else if !info.Mode().IsRegular() {
			return fmt.Errorf("%s is a folder, a pipe or a device: save it as one file first", args[0])
		}
		source, err := os.Open(args[0])
		if err != nil {
			return err
		}
		defer func() { _ = source.Close() }()
		upload.Name, upload.Content, upload.Size = cmp.Or(upload.Name, filepath.Base(args[0])), source, info.Size()
		if err := cmp.Or(tidecast.Upload{Name: upload.Name, Size: upload.Size}.Check(), checkAddress(cmd, nodes)); err != nil {
			return err
		}
		return interruptibly(cmd, func() error { return putFile(cmd, nodes, upload, *asJSON) })
	})
}

func putFile(cmd *cobra.Command, nodes client.Nodes, upload client.Upload, asJSON bool) error {
	var bar progressBar
	said := ""
	upload.Progress = func(accepted int64) { bar.show(accepted, upload.Size) }
	upload.Trouble = func(err error) {
		if err.Error() != said {
			said = err.Error()
			bar.clear()
			notice(cmd, "%v; retrying", err)
		}
	}
	file, err := nodes.PutFile(cmd.Context(), upload)
	if bar.clear(); err != nil {
		return cmp.Or(cmd.Context().Err(), err)
	}
	return printFiles(cmd, asJSON, file)
}

func fileList() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "list",
		Short: "Print each file's name, size in bytes and SHA-256",
		Args:  arguments(0, 0),
	}
	asJSON := cmd.Flags().Bool("json", false, "print a line of JSON for each, with its time too")
	return asClientOfAll(cmd, func(nodes client.Nodes, _ []string) error {
		node, err := nodes.Newest(cmd.Context())
		if err != nil {
			return err
		}
		slow := time.AfterFunc(statePatience, func() { notice(cmd, "the node is still getting the list of files") })
		all, err := node.Files(cmd.Context())
		if slow.Stop(); err != nil {
			return err
		}
		if len(all) > 0 && all[0].Partial {
			notice(cmd, "some updates are lost, so files may be old or missing")
		}
		return printFiles(cmd, *asJSON, all...)
	})
}

func printFiles(cmd *cobra.Command, asJSON bool, all ...tidecast.File) error {
	table := tabwriter.NewWriter(cmd.OutOrStdout(), 0, 0, 2, ' ', 0)
	for _, file := range all {
		if asJSON {
			fmt.Fprintf(table, "%s", jsonLine(file))
		} else {
			fmt.Fprintf(table, "%s\t%d\t%s\n", file.Name, file.Size, file.SHA256)
		}
	}
	return table.Flush()
}

func fileRemove() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "remove NAME",
		Short: "Take a file out of the list, at the post; its bytes stay in the log",
		Args:  arguments(1, 1),
	}
	return asClientOfAll(cmd, func(nodes client.Nodes, args []string) error {
		if err := cmp.Or(tidecast.CheckFileName(args[0]), checkAddress(cmd, nodes)); err != nil {
			return err
		}
		return nodes.RemoveFile(cmd.Context(), args[0], time.Minute)
	})
}
