package rows

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"flowdedup/internal/cluster/raftstore"
	"flowdedup/internal/platform/host"
	"flowdedup/internal/platform/notify"
)

const (
	// maxDamagedRowCount bounds a damageSet. A verification of the whole group finds the further rows.
	maxDamagedRowCount = 1024
	// After a round of repairs, the next waits repairPauseFactor times as long as that took.
	repairPauseFactor = 4
	minRepairPause    = time.Second
	lostRowRetryDelay = time.Minute
)

// Damage counts a node's attached rows that are known to be unreadable.
type Damage struct {
	// PendingCount is for the rows that are being restored, and LostCount for those of which no member has a copy.
	PendingCount, LostCount int
}

// damageSet holds the unreadable rows of one group. It is safe for concurrent use.
type damageSet struct {
	mutex sync.Mutex
	// lostAt has the time at which every member last lacked the row, or zero.
	lostAt map[string]time.Time
	// needsVerification is true if further rows may be unreadable, and isVerifying while those are being searched.
	needsVerification, isVerifying bool
}

// addKey reports whether the set was empty.
func (d *damageSet) addKey(key []byte) (isFirst bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	isFirst = len(d.lostAt) == 0
	if isFirst {
		d.lostAt = map[string]time.Time{}
	}
	if _, isKnown := d.lostAt[string(key)]; !isKnown && len(d.lostAt) < maxDamagedRowCount {
		d.lostAt[string(key)] = time.Time{}
	} else if !isKnown {
		d.needsVerification = true
	}
	return isFirst
}

func (d *damageSet) removeKey(key []byte) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	delete(d.lostAt, string(key))
}

func (d *damageSet) requestVerification() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.needsVerification = true
}

func (d *damageSet) setLost(key []byte, isLost bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if _, isKnown := d.lostAt[string(key)]; isKnown && isLost {
		d.lostAt[string(key)] = time.Now()
	}
}

// startRepair returns the keys to try now, and whether to verify the whole group. finishRepair must follow.
func (d *damageSet) startRepair() (keys []string, needsVerification bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.isVerifying, d.needsVerification = d.needsVerification, false
	return slices.DeleteFunc(slices.Sorted(maps.Keys(d.lostAt)), func(key string) bool {
		return time.Since(d.lostAt[key]) < lostRowRetryDelay
	}), d.isVerifying
}

func (d *damageSet) finishRepair() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.isVerifying = false
}

func (d *damageSet) addCounts(damage *Damage) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.needsVerification || d.isVerifying {
		damage.PendingCount++
	}
	for _, lostAt := range d.lostAt {
		if lostAt.IsZero() {
			damage.PendingCount++
		} else {
			damage.LostCount++
		}
	}
}

// GetDamage does not wait for the disk.
func (s *Service) GetDamage() (damage Damage) {
	for _, group := range s.listGroups() {
		group.damage.addCounts(&damage)
	}
	return damage
}

// GetDamage is Service.GetDamage for one group.
func (g *Group) GetDamage() (damage Damage) {
	g.damage.addCounts(&damage)
	return damage
}

// RequestVerification makes the service read all rows of the group, and repair the damaged ones.
func (g *Group) RequestVerification() {
	g.damage.requestVerification()
	g.service.damageFound.NotifyOne()
}

// RecordDamagedRow makes the service repair the row of key, whose read has failed with cause. It does not block.
func (g *Group) RecordDamagedRow(key []byte, cause error) {
	if g.damage.addKey(key) {
		g.service.config.Logger.Warn("restoring a damaged block from another replica", "group", g.config.ID, "error", cause)
	}
	g.service.damageFound.NotifyOne()
}

// repairRows restores the damaged rows of all groups, until the service stops.
func (s *Service) repairRows() {
	for notify.Wait(s.lifetime, s.damageFound) == nil {
		startTime := time.Now()
		for _, g := range s.listGroups() {
			keys, needsVerification := g.damage.startRepair()
			for _, key := range keys {
				g.repairRow(s.lifetime, []byte(key))
			}
			if needsVerification {
				g.verifyRows(s.lifetime, func(int) { s.config.Gate.YieldToRequests() })
			}
			g.damage.finishRepair()
		}
		if s.GetDamage() != (Damage{}) {
			s.damageFound.NotifyOne()
		}
		_ = host.Sleep(s.lifetime, min(max(repairPauseFactor*time.Since(startTime), minRepairPause), lostRowRetryDelay))
	}
}

// repairRow restores the row of key if it exists and is unreadable. After a failure, it stays in g.damage.
func (g *Group) repairRow(ctx context.Context, key []byte) {
	unpin, values := g.files.PinFiles(), g.files.NewRowReader()
	location, err := g.GetRowLocation(key)
	if err == nil {
		_, err = values.ReadValue(location)
	}
	values.Close()
	unpin()
	switch {
	case err == nil, errors.Is(err, ErrRowDeleted):
		g.damage.removeKey(key)
	case !errors.Is(err, raftstore.ErrRowUnreadable):
	case g.repairBackoff.isActive():
		g.RecordDamagedRow(key, err)
	default:
		value, _ := g.RecoverRow(ctx, key, location, err)
		g.service.config.Gate.WaitForTransfer(ctx, int64(len(value)))
	}
}
