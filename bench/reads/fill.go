package main

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"flowdedup/internal/node/localcluster"
	"flowdedup/internal/platform/host"
	"flowdedup/internal/query/api"
)

const (
	tracesPerRequest = 400
	// One trace in lateDivisor is sent again two buckets later, which is after its window.
	lateDivisor = 50
	// The first bucket and the last fullBucketCount have every flow, and the last countedBucketCount also have repeats.
	fullBucketCount    = 8
	countedBucketCount = 2
	clockMargin        = 100 * time.Millisecond
)

var errBucketMissed = errors.New("a request was refused or arrived after its bucket")

// fillStore adds bucketCount buckets. A bucket that a busy machine fails to fill stays partial.
func (b *benchmark) fillStore(ctx context.Context, bucketCount int) error {
	config, err := b.client.GetConfig(ctx)
	if err != nil {
		return err
	}
	source, err := newTraffic(b.FlowCount)
	if err != nil {
		return err
	}
	length := time.Duration(config.Bucket)
	var late [2][][]byte
	for bucketCount > 0 {
		flowCount := b.FlowCount
		if fullBucketCount < bucketCount && bucketCount < b.BucketCount {
			flowCount = b.OldFlowCount
		}
		first, repeats, err := source.buildBucket(flowCount, bucketCount == 1, bucketCount <= countedBucketCount)
		if err == nil {
			err = b.waitUntilSealed(ctx, time.Now().Add(-20*time.Second))
		}
		if err == nil {
			err = b.fillNextBucket(ctx, length, first, slices.Concat(late[0], repeats))
			late[0], late[1] = late[1], first[:b.FlowCount/lateDivisor]
		}
		if err == nil {
			bucketCount--
		} else if !errors.Is(err, errBucketMissed) {
			return err
		}
		slog.Info("filling the store", "remaining_buckets", bucketCount, "is_repeated", err != nil)
	}
	return b.waitUntilSealed(ctx, time.Now())
}

func (b *benchmark) waitUntilSealed(ctx context.Context, moment time.Time) error {
	isPending := func(bucket api.Bucket) bool { return bucket.State != api.BucketSealed && !bucket.Start.After(moment) }
	for {
		buckets, err := b.client.ListBuckets(ctx)
		if failure, isAnswer := errors.AsType[*api.Error](err); isAnswer {
			slog.Warn("waiting for the cluster", "error", failure)
		} else if err != nil || !slices.ContainsFunc(buckets, isPending) {
			return err
		}
		if err := host.Sleep(ctx, 250*time.Millisecond); err != nil {
			return err
		}
	}
}

// fillNextBucket sends the first trace of each flow, and then as many of the others as the bucket has time for.
func (b *benchmark) fillNextBucket(ctx context.Context, length time.Duration, first, others [][]byte) error {
	delay := length - time.Duration(time.Now().Add(-clockMargin).UnixNano())%length
	end := time.Now().Add(delay + length - clockMargin).Truncate(time.Millisecond)
	if err := host.Sleep(ctx, delay); err != nil {
		return err
	}
	if err := b.sendTraces(ctx, first, end); err != nil {
		return err
	}
	err := b.sendTraces(ctx, others, end)
	if errors.Is(err, errBucketMissed) {
		return nil
	}
	return err
}

// sendTraces fails with errBucketMissed unless every request arrives before end.
func (b *benchmark) sendTraces(ctx context.Context, traces [][]byte, end time.Time) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(8 * len(b.nodes))
	for index, batch := range slices.Collect(slices.Chunk(traces, tracesPerRequest)) {
		address := b.nodes[index%len(b.nodes)].OTLPHTTP
		group.Go(func() error { return sendRequest(ctx, address, slices.Concat(batch...), end) })
	}
	return group.Wait()
}

func sendRequest(ctx context.Context, address string, body []byte, end time.Time) error {
	if time.Until(end) < clockMargin {
		return errBucketMissed
	}
	arrival, err := localcluster.PostTraces(ctx, http.DefaultClient.Do, address, body)
	if errors.Is(err, localcluster.ErrRefused) || !arrival.Before(end) {
		return errBucketMissed
	}
	return err
}
