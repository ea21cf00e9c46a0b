package node

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"
)

// componentStopTimeout bounds the wait for one component, which a hung disk can block for ever.
const componentStopTimeout = 15 * time.Second

// supervisor runs components, and stops them in the reverse order of their start.
type supervisor struct {
	// requestStop is called when a component returns.
	requestStop func()
	components  []component
}

type component struct {
	name   string
	cancel context.CancelFunc
	result chan error
}

// startComponent calls run on a new goroutine, with a context that only stopComponents cancels.
func (s *supervisor) startComponent(name string, run func(context.Context) error) {
	ctx, cancel := context.WithCancel(context.Background())
	started := component{name: name, cancel: cancel, result: make(chan error, 1)}
	s.components = append(s.components, started)
	go func() {
		err := run(ctx)
		if ctx.Err() != nil && errors.Is(err, context.Canceled) {
			err = nil
		}
		started.result <- err
		s.requestStop()
	}()
}

// stopComponents returns the errors of all components.
func (s *supervisor) stopComponents() error {
	var failures []error
	for _, running := range slices.Backward(s.components) {
		running.cancel()
		select {
		case err := <-running.result:
			if err != nil {
				failures = append(failures, fmt.Errorf("%s: %w", running.name, err))
			}
		case <-time.After(componentStopTimeout):
			failures = append(failures, fmt.Errorf("%s did not stop within %s", running.name, componentStopTimeout))
		}
	}
	return errors.Join(failures...)
}
