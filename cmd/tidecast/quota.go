package main

import (
	"errors"
	"math"
	"strconv"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
)

// leastQuota is two segments, which a log always keeps. Less is a slip, such as a size with no unit.
const leastQuota = 40_000_000

func addQuotaFlag(cmd *cobra.Command, bytes *int64) {
	cmd.Flags().Var((*quota)(bytes), "quota", "on a tablet, shed old history to keep the log under this size, such as 20GB; 0 sheds only to leave disk free")
}

// quota is the flag's value in bytes.
type quota int64

func (q *quota) Type() string   { return "size" }
func (q *quota) String() string { return strconv.FormatInt(int64(*q), 10) }

func (q *quota) Set(typed string) error {
	bytes, err := humanize.ParseBytes(typed)
	// ParseBytes drops commas, which would make 1,5GB ten times too large.
	if err != nil || strings.Contains(typed, ",") || bytes > math.MaxInt64 || bytes > 0 && bytes < leastQuota {
		return errors.New("want a size of 40MB or more with no comma, such as 500MB or 1.5GB")
	}
	*q = quota(bytes)
	return nil
}
