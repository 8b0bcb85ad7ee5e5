package devcluster

import (
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/curlew-grid/tierkv/internal/server/node"
)

const (
	// stopTimeout is how long Stop waits after SIGTERM before it sends SIGKILL.
	stopTimeout = 15 * time.Second
	// logTailBytes bounds the log excerpt that GetLogTail returns.
	logTailBytes = 2000
)

// Process is a child process that can be started again after it ends. It is safe for concurrent use.
type Process struct {
	// Name identifies the process in messages, for example "node2".
	Name string
	// Command is the program and its arguments.
	Command []string
	// DataDirectory holds everything that the process stores.
	DataDirectory string
	// LogPath receives the standard output and standard error of every run.
	LogPath string
	// InterceptsSyncs lets a GrayFailure delay the syncs of later runs.
	InterceptsSyncs bool

	onExit    func(error)
	syncDelay atomic.Int64 // a time.Duration
	mutex     sync.Mutex
	current   *processRun
}

// processRun is one execution of a Process.
type processRun struct {
	process *os.Process
	exited  chan struct{}
	// isExitExpected is guarded by Process.mutex.
	isExitExpected bool
}

// Start runs the command. It returns without waiting for the process to serve requests.
func (p *Process) Start() error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.current != nil {
		return fmt.Errorf("start %s: already running with PID %d", p.Name, p.current.process.Pid)
	}
	logFile, err := os.OpenFile(p.LogPath, os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	if err != nil {
		return fmt.Errorf("start %s: %w", p.Name, err)
	}
	defer logFile.Close()

	command := exec.Command(p.Command[0], p.Command[1:]...)
	command.Stdout, command.Stderr = logFile, logFile
	command.Env = GetChildEnvironment()
	command.SysProcAttr = getChildAttributes()
	exited := make(chan struct{})
	if p.InterceptsSyncs {
		err = interceptSyncs(command.Start, func() time.Duration { return time.Duration(p.syncDelay.Load()) }, exited)
	} else {
		err = startOnPermanentThread(command)
	}
	if err != nil {
		return fmt.Errorf("start %s: %w", p.Name, err)
	}
	p.current = &processRun{process: command.Process, exited: exited}
	go p.waitForExit(command, p.current)
	return nil
}

// getStarter returns the queue of a thread that never ends.
var getStarter = sync.OnceValue(func() chan<- func() {
	tasks := make(chan func())
	go func() {
		runtime.LockOSThread()
		for task := range tasks {
			task()
		}
	}()
	return tasks
})

// startOnPermanentThread is needed because the parent-death signal follows the end of the thread that started the
// child, and interceptSyncs ends threads.
func startOnPermanentThread(command *exec.Cmd) error {
	result := make(chan error)
	getStarter() <- func() { result <- command.Start() }
	return <-result
}

// GetChildEnvironment returns the environment without its TIERKV_ variables, so that a shell configured for another
// cluster or bucket cannot redirect a local one.
func GetChildEnvironment() []string {
	var environment []string
	for _, variable := range os.Environ() {
		if !strings.HasPrefix(variable, "TIERKV_") {
			environment = append(environment, variable)
		}
	}
	return environment
}

func (p *Process) waitForExit(command *exec.Cmd, run *processRun) {
	_ = command.Wait() // ProcessState describes the exit.
	p.mutex.Lock()
	p.current = nil
	isExitExpected := run.isExitExpected
	p.mutex.Unlock()
	if !isExitExpected && p.onExit != nil {
		p.onExit(p.describeExit(command.ProcessState))
	}
	close(run.exited)
}

func (p *Process) describeExit(state *os.ProcessState) error {
	logTail := p.GetLogTail()
	if lastLine := logTail[strings.LastIndexByte(logTail, '\n')+1:]; state.Success() && strings.Contains(lastLine, node.ErrDecommissioned.Error()) {
		return fmt.Errorf("%s is decommissioned and has ended; delete %s before reopening the cluster", p.Name, p.DataDirectory)
	}
	return fmt.Errorf("%s ended (%s); the end of %s is:\n%s", p.Name, state, p.LogPath, logTail)
}

// GetPID returns the process ID, or 0 if the process is not running.
func (p *Process) GetPID() int {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.current == nil {
		return 0
	}
	return p.current.process.Pid
}

// IsRunning reports whether the process was started and has not ended. A paused process is running.
func (p *Process) IsRunning() bool {
	return p.GetPID() != 0
}

// Kill sends SIGKILL and waits for the process to end. It does nothing if the process is not running.
func (p *Process) Kill() {
	<-p.sendExitSignal(syscall.SIGKILL)
}

// Stop sends SIGTERM and waits for the process to end, killing it after stopTimeout.
func (p *Process) Stop() {
	exited := p.sendExitSignal(syscall.SIGTERM)
	_ = p.Resume() // A paused process cannot handle SIGTERM; one that has ended needs nothing.
	select {
	case <-exited:
	case <-time.After(stopTimeout):
		p.Kill()
	}
}

// sendExitSignal returns a channel that is closed once the process has ended.
func (p *Process) sendExitSignal(signal syscall.Signal) <-chan struct{} {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.current == nil {
		exited := make(chan struct{})
		close(exited)
		return exited
	}
	p.current.isExitExpected = true
	_ = p.current.process.Signal(signal) // It fails only if the process has just ended.
	return p.current.exited
}

// Pause sends SIGSTOP.
func (p *Process) Pause() error {
	return p.sendSignal(syscall.SIGSTOP)
}

// Resume sends SIGCONT.
func (p *Process) Resume() error {
	return p.sendSignal(syscall.SIGCONT)
}

func (p *Process) sendSignal(signal syscall.Signal) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.current == nil {
		return fmt.Errorf("send signal %q to %s: not running", signal, p.Name)
	}
	return p.current.process.Signal(signal)
}

// GetLogTail returns the end of the process's log, or the reason why it cannot be read.
func (p *Process) GetLogTail() string {
	content, err := os.ReadFile(p.LogPath)
	if err != nil {
		return err.Error()
	}
	return strings.TrimSpace(string(content[max(0, len(content)-logTailBytes):]))
}
