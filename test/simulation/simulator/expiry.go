//go:build simulation

package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"path"
	"slices"
	"time"

	"flowdedup/internal/platform/model"
	"flowdedup/internal/query/api"
)

// indexSampleSize is the number of records whose members and flows are looked up in the indexes.
const indexSampleSize = 30

func (c *cluster) drawClient() *api.Client { return drawElement(c.listMembers()...).client }

func (c *cluster) setRetention(retention time.Duration) {
	waitUntil(resizeTimeout, func() error {
		_, err := c.drawClient().ChangeConfig(context.Background(), api.ConfigChange{Retention: new(api.Duration(retention))})
		return err
	})
}

// stopExpiryAfterLoad leaves the verifier the buckets that were written while others expired.
func (c *cluster) stopExpiryAfterLoad() {
	time.Sleep(loadDuration)
	c.setRetention(time.Hour)
}

// checkExpiry requires that the indexes agree with the retained buckets, and then that everything expires.
func (c *cluster) checkExpiry() {
	var records []*api.Record
	waitUntil(progressTimeout, func() (err error) {
		records, err = c.listRecords()
		return err
	})
	// The retention is an hour, so no listed record may be missing once every pending expiry is applied.
	waitUntil(progressTimeout, c.checkHorizonApplied)
	buckets := map[model.Fingerprint][]time.Time{}
	for _, record := range records {
		buckets[record.Fingerprint] = append(buckets[record.Fingerprint], record.Bucket)
	}
	rand.Shuffle(len(records), func(i, j int) { records[i], records[j] = records[j], records[i] })
	records = records[:min(len(records), indexSampleSize)]
	for _, record := range records {
		waitUntil(progressTimeout, func() error { return c.checkIndexes(record, buckets[record.Fingerprint]) })
	}
	waitUntil(progressTimeout, c.checkLateSums)
	c.setRetention(time.Second)
	for _, record := range records {
		waitUntil(progressTimeout, func() error { return c.checkIndexes(record, nil) })
	}
	waitUntil(progressTimeout, c.checkPackFilesDeleted)
}

// checkHorizonApplied fails until the shards have removed the buckets that expired under the earlier retention.
func (c *cluster) checkHorizonApplied() error {
	for _, s := range c.listMembers() {
		if view := s.getView(); view == nil || view.GetState().Expiry.DeletedBefore < view.GetState().GetExpiryHorizon() {
			return fmt.Errorf("expiry: on %s, a shard has not reached the expiry horizon", s.id)
		}
	}
	return nil
}

// checkLateSums fails unless the sum of all late spans equals that of the retained buckets.
func (c *cluster) checkLateSums() error {
	buckets, bucketError := c.drawClient().ListBuckets(context.Background())
	report, err := c.drawClient().GetLateReport(context.Background(), url.Values{"summary": {"true"}})
	if err := errors.Join(bucketError, err); err != nil {
		return err
	}
	var expected, actual uint64
	for _, bucket := range buckets {
		expected += bucket.LateSpanCount
	}
	for _, service := range report.Services {
		actual += service.Count
	}
	if actual != expected {
		return fmt.Errorf("expiry: the services have %d late spans, and the buckets %d", actual, expected)
	}
	return nil
}

func (c *cluster) checkPackFilesDeleted() error {
	for _, s := range c.listMembers() {
		for _, file := range s.ListFiles() {
			if path.Dir(file.Path) == dataDirectory+"/raft/pebble" && path.Ext(file.Path) == ".rows" {
				return fmt.Errorf("expiry: %s has not deleted %s", s.id, file.Path)
			}
		}
	}
	return nil
}

func (c *cluster) listRecords() (records []*api.Record, err error) {
	buckets, err := c.drawClient().ListBuckets(context.Background())
	for _, bucket := range slices.DeleteFunc(buckets, func(bucket api.Bucket) bool { return bucket.TraceCount == 0 }) {
		startTime := time.Now()
		records, err = c.appendRecords(records, bucket.Start)
		if duration := time.Since(startTime); duration >= apiTimeout {
			c.logger.Info("a listing exceeded apiTimeout", "duration", duration) // See runResult.checkListingDuration.
		}
		if err != nil {
			return nil, err
		}
	}
	return records, err
}

func (c *cluster) appendRecords(records []*api.Record, bucket time.Time) ([]*api.Record, error) {
	for record, err := range c.drawClient().ListFlows(context.Background(), bucket, nil) {
		if err != nil {
			return nil, err
		}
		records = append(records, record)
	}
	return records, nil
}

// checkIndexes fails unless the flow of record has exactly expectedBuckets, and its members are found if there are any.
func (c *cluster) checkIndexes(record *api.Record, expectedBuckets []time.Time) error {
	id := drawElement(record.TraceIDs...)
	_, traceError := c.drawClient().GetTrace(context.Background(), id, nil)
	history, flowError := c.drawClient().GetFlowHistory(context.Background(), record.Fingerprint, nil)
	if len(expectedBuckets) == 0 {
		if isNotFound(traceError) && isNotFound(flowError) {
			return nil
		}
		return fmt.Errorf("expiry: trace %s or flow %s has not expired", id, record.Fingerprint)
	}
	if err := errors.Join(traceError, flowError); err != nil {
		return fmt.Errorf("expiry: read trace %s and flow %s: %w", id, record.Fingerprint, err)
	}
	isInBucket := func(flow api.Flow, start time.Time) bool { return flow.Bucket.Equal(start) }
	if !slices.EqualFunc(history.Buckets, expectedBuckets, isInBucket) {
		return fmt.Errorf("expiry: flow %s has %d buckets, expected %v",
			record.Fingerprint, history.BucketCount, expectedBuckets)
	}
	return nil
}

func isNotFound(err error) bool {
	failure, isAnswer := errors.AsType[*api.Error](err)
	return isAnswer && failure.StatusCode == http.StatusNotFound
}
