package main

import (
	"errors"
	"fmt"
	"log"
	"net/url"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"tidecast/internal/api/app"
	"tidecast/internal/api/app/fleet"
	"tidecast/internal/host/logpipe"
	"tidecast/internal/host/threads"
)

func newAndroidCommand() *cobra.Command {
	return newParentCommand("android", "Put the app on Android tablets",
		androidInstall(), androidConfigure(), androidKeep())
}

func androidInstall() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "install APK --roster FILE",
		Short: "Install, enrol and start the app on each tablet of a table that is plugged in",
		Long: `Install or upgrade the app over adb, give each tablet its own keys from the site's folder, and start it.
The table is a CSV file with the columns "name" and "serial", and perhaps "atak" and "peers".
Plug in as many as you can, run this, and repeat with the next ones.`,
		Example: "  tidecast android install tidecast.apk --roster tablets.csv",
		Args:    arguments(1, 1),
	}
	var installer fleet.Installer
	roster := cmd.Flags().String("roster", "", "the CSV `file` that lists the tablets")
	column := cmd.Flags().String("column", "name", "the `heading` of the roster's column of names")
	cmd.Flags().StringVar((*string)(&installer.Office), "dir", "site", "the site's `folder`")
	cmd.Flags().StringVar(&installer.ADB, "adb", "adb", "the adb `program`")
	cmd.RunE = func(_ *cobra.Command, args []string) error {
		if installer.APK = args[0]; *roster == "" {
			return errors.New("name the table of tablets with --roster")
		}
		file, err := os.Open(*roster)
		if err != nil {
			return err
		}
		tablets, err := fleet.ReadTable(file, *column)
		if err := errors.Join(err, file.Close()); err != nil {
			return fmt.Errorf("%s: %w", *roster, err)
		}
		return installer.Run(cmd.Context(), tablets, cmd.OutOrStdout())
	}
	return cmd
}

const earlierHomeUsage = "the `folder` that earlier releases used as HOME"

func androidConfigure() *cobra.Command {
	var homes app.Homes
	cmd := &cobra.Command{
		Use: "configure HOME", Short: "For the app: keep the keys and settings on standard input", Hidden: true, Args: arguments(1, 1),
		Run: func(cmd *cobra.Command, args []string) {
			homes.Home = args[0]
			name, err := app.Configure(homes, cmd.InOrStdin())
			answer := url.Values{"name": {name}}
			if err != nil {
				answer = url.Values{"refusal": {err.Error()}}
			}
			fmt.Fprintln(cmd.OutOrStdout(), answer.Encode())
		},
	}
	cmd.Flags().StringVar(&homes.Earlier, "earlier", "", earlierHomeUsage)
	return cmd
}

func androidKeep() *cobra.Command {
	cmd := &cobra.Command{
		Use: "keep HOME MAP-PROGRAM [-- NODE-FLAG...]", Short: "For the app: run its programs until standard input ends", Hidden: true, Args: cobra.MinimumNArgs(2),
	}
	var keeper app.Keeper
	cmd.Flags().StringVar(&keeper.Earlier, "earlier", "", earlierHomeUsage)
	cmd.Flags().IntVar(&keeper.NodePort, "node-port", 7380, "the `port` of the node's HTTP API")
	cmd.Flags().IntVar(&keeper.MapPort, "map-port", 7390, "the map's `port`")
	cmd.Flags().IntVar(&keeper.ATAKPort, "atak-port", 8088, "the `port` for ATAK")
	cmd.RunE = func(_ *cobra.Command, args []string) (err error) {
		threads.Slacken()              // a node that did so for itself could lose the signal that ends it with the keeper
		signal.Ignore(syscall.SIGPIPE) // when the app has gone, the programs must still get time to save
		if keeper.Program, err = os.Executable(); err != nil {
			return err
		}
		keeper.Home, keeper.MapProgram, keeper.NodeFlags, keeper.Log = args[0], args[1], args[2:], log.New(logpipe.Stderr(), "", 0)
		return keeper.Run(cmd.Context(), cmd.InOrStdin(), cmd.OutOrStdout())
	}
	return cmd
}
