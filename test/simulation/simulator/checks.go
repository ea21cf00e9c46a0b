//go:build simulation

package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/query/api"
	"flowdedup/internal/testkit/simhost"
)

const (
	invariantCheckInterval = 100 * time.Millisecond
	maxClockDifference     = 100 * time.Millisecond
)

func (s *server) listStreamFiles() []simhost.File {
	return slices.DeleteFunc(s.ListFiles(), func(file simhost.File) bool {
		return !strings.HasPrefix(file.Path, streamDirectory)
	})
}

// getView returns nil unless a node runs and has joined the cluster.
func (s *server) getView() state.View {
	if s.process == nil {
		return nil
	}
	return s.process.GetView()
}

// watchInvariants compares every node's metadata with the newest state that any node has had.
func (c *cluster) watchInvariants() {
	newest := &state.State{}
	for range time.Tick(invariantCheckInterval) {
		for _, s := range c.servers {
			if s.hasDamagedFile() {
				s.lastDamageTime = time.Now()
			}
			view := s.getView()
			if view == nil {
				continue
			}
			older := view.GetState()
			if len(older.Losses) > 0 && !c.mayReportLoss {
				failRun("invariant: losses %v are reported, although a copy of everything survived", older.Losses)
			}
			if older.Version > newest.Version {
				older, newest = newest, older
			}
			err := checkSuccession(older, newest)
			if err == nil && newest == view.GetState() {
				err = c.checkCheckpoint(older, newest)
			}
			if err != nil {
				failRun("invariant: from metadata version %d to %d, seen on %s: %v", older.Version, newest.Version, s.id, err)
			}
		}
	}
}

// checkSuccession fails if no history of the metadata leads from older to newer.
func checkSuccession(older, newer *state.State) error {
	switch {
	case older.ClusterID != 0 && older.ClusterID != newer.ClusterID:
		return errors.New("a second cluster was created")
	case newer.Frontier < older.Frontier || newer.Cursor < older.Cursor || newer.Reported < older.Reported:
		return errors.New("the frontier or a cursor decreased")
	}
	for id, stream := range newer.Streams {
		previous := older.Streams[id]
		if previous == nil && stream.FirstEpoch <= older.Frontier {
			return fmt.Errorf("stream %d starts at epoch %d, not after frontier %d", id, stream.FirstEpoch, older.Frontier)
		}
		if previous == nil || !previous.IsSealed {
			continue
		}
		isExempt := func(extent state.Extent) bool {
			start := newer.Settings.GetEpochStart(extent.Epoch)
			// Only one disk loses data at a time, so only a tail, which no assembler has read, can shrink.
			return extent.Epoch < newer.GetIndexWatermark() || previous.IsTailEpoch(extent.Epoch) &&
				slices.ContainsFunc(newer.Losses, func(loss model.TimeRange) bool { return loss.Contains(start) })
		}
		expected := slices.DeleteFunc(slices.Clone(previous.Extents), isExempt)
		if !stream.IsSealed || !slices.Equal(expected, slices.DeleteFunc(slices.Clone(stream.Extents), isExempt)) {
			return fmt.Errorf("the content of sealed stream %d changed from %v to %v", id, previous.Extents, stream.Extents)
		}
	}
	return nil
}

func isQuarantined(file simhost.File) bool { return strings.Contains(file.Path, "/raft/quarantine-") }

// checkHealth fails unless every member accepts spans and the cluster reports no problem.
func (c *cluster) checkHealth() error {
	members := c.listMembers()
	for _, s := range members {
		if !s.isDamaged && slices.ContainsFunc(s.ListFiles(), isQuarantined) {
			failRun("durability: %s has quarantined its Raft store, although no file was damaged", s.id)
		}
		if s.process == nil {
			return fmt.Errorf("%s is not running", s.id)
		}
		if err := s.process.CheckReadiness(); err != nil {
			return fmt.Errorf("%s is not ready: %w", s.id, err)
		}
	}
	status, err := drawElement(members...).client.GetStatus(context.Background())
	if err == nil && status.Health != api.HealthOK {
		return fmt.Errorf("the cluster is %s: %+v", status.Health, status.Problems)
	}
	return err
}

// checkQuiescence fails unless the members agree on cluster time and have released all stream files.
func (c *cluster) checkQuiescence() error {
	var times []model.Time
	for _, s := range c.listMembers() {
		view := s.getView()
		if view == nil {
			return fmt.Errorf("%s has not joined", s.id)
		}
		if files := s.listStreamFiles(); len(files) > 0 {
			return fmt.Errorf("%s has not released %s", s.id, files[0].Path)
		}
		times = append(times, view.GetTime())
	}
	if difference := slices.Max(times).Sub(slices.Min(times)); difference > maxClockDifference {
		return fmt.Errorf("the members' cluster times differ by %s", difference)
	}
	return nil
}
