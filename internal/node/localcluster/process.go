package localcluster

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"time"
)

const (
	// stopTimeout is how long a process may take to exit after SIGTERM.
	stopTimeout      = 20 * time.Second
	probeInterval    = 50 * time.Millisecond
	probeTimeout     = 2 * time.Second
	failureLineCount = 10
)

// RemovedExitCode is the exit code of a node that was removed from its cluster or declared lost.
const RemovedExitCode = 3

// Process is a child process. On Linux it is killed when its parent dies.
type Process struct {
	*os.Process
	logFile   string
	exited    chan struct{}
	exitError error
}

// StartProcess runs argv, and appends its standard output and standard error to logFile.
func StartProcess(argv []string, logFile string) (*Process, error) {
	output, err := os.OpenFile(logFile, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	defer output.Close()
	command := &exec.Cmd{Path: argv[0], Args: argv, Stdout: output, Stderr: output, SysProcAttr: getChildAttributes()}
	if err := command.Start(); err != nil {
		return nil, err
	}
	process := &Process{Process: command.Process, logFile: logFile, exited: make(chan struct{})}
	go func() {
		process.exitError = command.Wait()
		close(process.exited)
	}()
	return process, nil
}

// Done returns a channel that is closed when the process has exited.
func (p *Process) Done() <-chan struct{} { return p.exited }

// Wait blocks until the process has exited. It returns nil if the exit status is 0.
func (p *Process) Wait() error {
	<-p.exited
	return p.exitError
}

// isRemoved waits for the process, and reports whether it has exited with RemovedExitCode.
func (p *Process) isRemoved() bool {
	var exit *exec.ExitError
	return errors.As(p.Wait(), &exit) && exit.ExitCode() == RemovedExitCode
}

// Stop sends SIGTERM, resumes the process if it is paused, and returns the result of Wait. After
// stopTimeout it sends SIGKILL.
func (p *Process) Stop() error {
	// Signal and Kill fail only if the process has already exited.
	_ = p.Signal(syscall.SIGTERM)
	_ = p.Signal(syscall.SIGCONT)
	defer time.AfterFunc(stopTimeout, func() { _ = p.Kill() }).Stop()
	return p.Wait()
}

// WaitUntil polls isDone until it returns true. It fails if the process exits or ctx ends first.
func (p *Process) WaitUntil(ctx context.Context, isDone func() bool) error {
	for !isDone() {
		select {
		case <-time.After(probeInterval):
		case <-p.exited:
			return errors.New(p.DescribeExit())
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// DescribeExit waits for the process, and returns its exit status and the end of its log.
func (p *Process) DescribeExit() string {
	status := "exit status 0"
	if err := p.Wait(); err != nil {
		status = err.Error()
	}
	return fmt.Sprintf("process %d ended (%s); last lines of %s:\n%s",
		p.Pid, status, p.logFile, ReadLogTail(p.logFile, failureLineCount))
}

// ReadLogTail returns the last lineCount lines of logFile, or the text of the read error.
func ReadLogTail(logFile string, lineCount int) string {
	data, err := os.ReadFile(logFile)
	if err != nil {
		return err.Error()
	}
	lines := strings.Split(strings.TrimSpace(string(data)), "\n")
	return strings.Join(lines[max(len(lines)-lineCount, 0):], "\n")
}

// IsReady reports whether the node's readiness probe succeeds.
func (n Node) IsReady(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+n.API+"/readyz", nil)
	if err != nil {
		return false
	}
	request.Close = true
	if n.tls != nil {
		request.URL.Scheme = "https"
	}
	response, err := (&http.Transport{TLSClientConfig: n.tls}).RoundTrip(request)
	if err != nil {
		return false
	}
	defer response.Body.Close()
	return response.StatusCode == http.StatusOK
}
