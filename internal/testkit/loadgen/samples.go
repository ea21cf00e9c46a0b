package loadgen

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"time"
)

// SampleWriter turns the samples of a run into progress lines and a time series file.
type SampleWriter struct {
	progress            io.Writer
	progressInterval    time.Duration
	nextProgressSeconds float64
	timeSeries          *os.File
	writeError          error
}

// NewSampleWriter returns a writer that prints one sample to progress per progressInterval, unless that is 0, and
// writes every sample as a JSON line to timeSeriesPath, unless that is empty.
func NewSampleWriter(progress io.Writer, progressInterval time.Duration, timeSeriesPath string) (*SampleWriter, error) {
	writer := &SampleWriter{
		progress: progress, progressInterval: progressInterval, nextProgressSeconds: progressInterval.Seconds(),
	}
	var err error
	if timeSeriesPath != "" {
		writer.timeSeries, err = os.Create(timeSeriesPath)
	}
	return writer, err
}

// WriteSample is a value for Config.OnSample.
func (w *SampleWriter) WriteSample(sample Sample) {
	if w.progressInterval > 0 && sample.ElapsedSeconds >= w.nextProgressSeconds {
		w.nextProgressSeconds += w.progressInterval.Seconds()
		fmt.Fprintln(w.progress, sample)
	}
	if w.timeSeries != nil && w.writeError == nil {
		w.writeError = json.NewEncoder(w.timeSeries).Encode(sample)
	}
}

// Close closes the time series file and returns the first error in writing it.
func (w *SampleWriter) Close() error {
	if w.timeSeries == nil {
		return nil
	}
	return errors.Join(w.writeError, w.timeSeries.Close())
}
