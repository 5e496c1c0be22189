//go:build !android && !tablet

package main

import (
	"bytes"
	"context"
	"errors"
	"net"
	"net/netip"
	"time"

	"github.com/spf13/cobra"

	"tidecast/internal/host/udp"
)

// throttleQueue is how many datagrams wait in each direction, as in a radio.
const throttleQueue = 32

func newThrottleCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "throttle ADDRESS PEER",
		Short: "Make a slow link for a drill",
		Long: `Pass datagrams between PEER and the one node that lists ADDRESS as its peer, at a limited rate each way.
Both are UDP host[:port].`,
		Example: "  tidecast throttle 127.0.0.99 127.0.0.9 --rate 40",
		Args:    arguments(2, 2),
	}
	rate := cmd.Flags().Uint("rate", 40, "`datagrams` a second")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		own, ownErr := udp.Resolve(args[0])
		peer, peerErr := udp.Resolve(args[1])
		if err := errors.Join(ownErr, peerErr); err != nil {
			return err
		}
		if *rate < 1 || *rate > 10000 {
			return errors.New("--rate must be from 1 to 10000")
		}
		socket, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(own))
		if err != nil {
			return err
		}
		return throttle(cmd.Context(), socket, peer, time.Second/time.Duration(*rate))
	}
	return cmd
}

func throttle(ctx context.Context, socket *net.UDPConn, peer netip.AddrPort, airTime time.Duration) error {
	defer context.AfterFunc(ctx, func() { _ = socket.Close() })()
	var caller netip.AddrPort
	var toPeer, toCaller time.Time // when each direction is next free
	for buffer := make([]byte, 2048); ; {
		size, from, err := socket.ReadFromUDPAddrPort(buffer)
		if ctx.Err() != nil {
			return nil
		} else if err != nil {
			return err
		}
		to, free := caller, &toCaller
		if from != peer {
			caller, to, free = from, peer, &toPeer
		}
		if wait := max(time.Until(*free), 0) + airTime; wait <= throttleQueue*airTime {
			*free = time.Now().Add(wait)
			datagram := bytes.Clone(buffer[:size])
			time.AfterFunc(wait, func() { _, _ = socket.WriteToUDPAddrPort(datagram, to) }) // a radio loses frames too
		}
	}
}
