package check

import (
	"math"
	"time"
)

// fineBuckets are a millisecond wide; those after them are a second wide.
const fineBuckets = 30_000

// histogram counts times, rounding each up. No time is out of its range.
type histogram struct {
	buckets         []int32
	count, infinite int
}

func (h *histogram) add(t time.Duration) {
	bucket := int((max(t, 0) + time.Millisecond - 1) / time.Millisecond)
	if bucket > fineBuckets {
		bucket = fineBuckets + min((bucket-fineBuckets+999)/1000, Never)
	}
	if bucket >= len(h.buckets) {
		h.buckets = append(h.buckets, make([]int32, bucket+1-len(h.buckets))...)
	}
	h.buckets[bucket]++
	h.count++
}

// quantile is the least time in seconds that this share of the times does not exceed, or 0 if there are none.
func (h *histogram) quantile(share float64) float64 {
	rank := int(math.Ceil(share*float64(h.count+h.infinite) - 1e-9))
	if rank > h.count {
		return Never
	}
	for bucket, count := range h.buckets {
		if rank -= int(count); rank <= 0 {
			return min(float64(min(bucket, fineBuckets))/1000+float64(max(bucket-fineBuckets, 0)), Never)
		}
	}
	return 0
}
