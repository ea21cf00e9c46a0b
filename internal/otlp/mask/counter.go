package mask

import (
	"strings"
	"sync"

	"github.com/prometheus/client_golang/prometheus"

	"flowdedup/internal/platform/metric"
)

const (
	// Beyond maxSeriesCount pairs of service and key, further ones count under overflowLabel.
	maxSeriesCount = 1000
	maxLabelSize   = 128
	overflowLabel  = "__overflow__"
)

// counter counts the masked values by service and key. It is safe for concurrent use.
type counter struct {
	vector *prometheus.CounterVec

	mutex  sync.Mutex
	series map[[2]string]prometheus.Counter
}

// NewCounter returns a Config.OnMask that counts in the metric masked_values_total of factory.
func NewCounter(factory metric.Factory) func(service, key string) {
	vector := factory.NewCounterVector(
		"masked_values_total", "Values in which a card number was masked.", "service", "key")
	return (&counter{vector: vector, series: map[[2]string]prometheus.Counter{}}).addValue
}

func (c *counter) addValue(service, key string) {
	labels := [2]string{formatLabel(service), formatLabel(key)}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.series[labels] == nil && len(c.series) >= maxSeriesCount {
		labels = [2]string{overflowLabel, overflowLabel}
	}
	if c.series[labels] == nil {
		c.series[labels] = c.vector.WithLabelValues(labels[0], labels[1])
	}
	c.series[labels].Inc()
}

// formatLabel returns a copy, which keeps no long text alive.
func formatLabel(text string) string {
	return strings.Clone(strings.ToValidUTF8(text[:min(len(text), maxLabelSize)], "?"))
}
