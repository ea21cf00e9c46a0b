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
	// One trace in lateDivisor is sent again after its window.
	lateDivisor = 50
)

var errBucketMissed = errors.New("a request was refused or arrived after its bucket")

// fillStore adds bucketCount full buckets. A bucket that a busy machine fails to fill stays partial.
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
	for bucketCount > 0 {
		traces, err := source.buildBucket(bucketCount == 1)
		if err == nil {
			err = b.waitUntilSealed(ctx, time.Now().Add(-4*length))
		}
		if err == nil {
			err = b.fillNextBucket(ctx, config, traces)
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
	isSealed := func(bucket api.Bucket) bool { return bucket.State == api.BucketSealed && bucket.End.After(moment) }
	for {
		buckets, err := b.client.ListBuckets(ctx)
		if failure, isAnswer := errors.AsType[*api.Error](err); isAnswer {
			slog.Warn("waiting for the cluster", "error", failure)
		} else if err != nil || slices.ContainsFunc(buckets, isSealed) {
			return err
		}
		if err := host.Sleep(ctx, 250*time.Millisecond); err != nil {
			return err
		}
	}
}

// fillNextBucket sends the first trace of each flow, and then late spans and the other traces.
func (b *benchmark) fillNextBucket(ctx context.Context, config *api.Config, traces [][]byte) error {
	const clockMargin = 100 * time.Millisecond
	length := time.Duration(config.Bucket)
	delay := length - time.Duration(time.Now().UnixNano())%length
	end := time.Now().Add(delay + length).Truncate(time.Millisecond)
	if err := host.Sleep(ctx, delay+clockMargin); err != nil {
		return err
	}
	if err := b.sendTraces(ctx, traces[:b.FlowCount], end); err != nil {
		return err
	}
	// After a window those traces have won their claims, and their spans are late if sent again.
	if err := host.Sleep(ctx, time.Duration(config.Window)+clockMargin); err != nil {
		return err
	}
	// Repeats only add histogram bins, so those that miss the bucket do not matter.
	err := b.sendTraces(ctx, slices.Concat(traces[:b.FlowCount/lateDivisor], traces[b.FlowCount:]), end)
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
	arrival, err := localcluster.PostTraces(ctx, http.DefaultClient.Do, address, body)
	if errors.Is(err, localcluster.ErrRefused) || !arrival.Before(end) {
		return errBucketMissed
	}
	return err
}
