// Command codecs prints how many bytes of some feeds go into a byte, with tidecast's packets and with the libraries' codecs.
package main

import (
	"bytes"
	"flag"
	"fmt"
	"io"
	"log"
	"path/filepath"

	"github.com/andybalholm/brotli"
	"github.com/klauspost/compress/flate"
	"github.com/klauspost/compress/zstd"

	"tidecast/internal/base/packet"
	"tidecast/internal/lab/scenario"
)

type writer interface {
	io.WriteCloser
	Flush() error
	Reset(to io.Writer)
}

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

func newZstd(level zstd.EncoderLevel) writer {
	return must(zstd.NewWriter(nil, zstd.WithEncoderLevel(level), zstd.WithEncoderCRC(false), zstd.WithEncoderConcurrency(1)))
}

// streamed is the length of the updates as lines, in streams of a block's length. It counts nothing for packets' framing.
func streamed(w writer, updates [][]byte, flushEvery int) (total int) {
	var out bytes.Buffer
	w.Reset(&out)
	for i, update := range updates {
		must(fmt.Fprintf(w, "%s\n", update))
		if (i+1)%flushEvery != 0 {
			continue
		}
		if must(0, w.Flush()); out.Len() >= packet.BlockSize*packet.Capacity {
			total += out.Len()
			w.Reset(&out)
			out.Reset()
		}
	}
	return total + must(0, w.Close()) + out.Len()
}

func main() {
	log.SetFlags(0)
	count := flag.Int("updates", 1700, "how many of each feed's updates to take; more than it has would repeat")
	flushEvery := flag.Int("flush", 10, "how many updates a library gets between flushes")
	slow := flag.Bool("slow", false, "also try brotli at 11, which takes 2 ms an update")
	if flag.Parse(); flag.NArg() == 0 || *count < 1 || *flushEvery < 1 {
		log.Fatal("usage: go run ./codecs [flags] FEED...")
	}
	names := []string{"deflate 9", "zstd better", "zstd best", "brotli 9", "brotli 11"}
	writers := []writer{
		must(flate.NewWriter(nil, flate.BestCompression)), newZstd(zstd.SpeedBetterCompression), newZstd(zstd.SpeedBestCompression),
		brotli.NewWriterLevel(nil, 9),
	}
	if *slow {
		writers = append(writers, brotli.NewWriterLevel(nil, brotli.BestCompression))
	}
	for _, path := range flag.Args() {
		feed := scenario.Feed{Name: path}
		must(0, feed.Open())
		var meter packet.Meter
		updates, in, ours := make([][]byte, *count), 0.0, 0
		for i := range updates {
			updates[i] = feed.Update(1, uint64(i))
			in, ours = in+float64(len(updates[i])), ours+meter.Add(updates[i])
		}
		fmt.Printf("%s: tidecast %.1f", filepath.Base(path), in/float64(ours))
		for i, w := range writers {
			fmt.Printf(", %s %.1f", names[i], in/float64(streamed(w, updates, *flushEvery)))
		}
		fmt.Println()
	}
}
