package localcluster

import "syscall"

// getChildAttributes gives the child its own process group, so that an interrupt from the terminal
// reaches only the parent. A second signal would abort the child's graceful shutdown.
func getChildAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}
