package export

import (
	"errors"
	"sync"
)

// Any status code can depend on the content, as 403 does behind a firewall, or on the backend's state. The worker finds
// a refused trace by requests without a delay, which would only add to an outage or a rate limit. So each code has an
// allowance of such failures after each success on the node. It doubles when a deferred trace fails again and the
// next request succeeds, and is zero once the backend accepts a trace that had failed alone with that code.
const (
	initialAllowance = 4
	// From refusalAllowance on, a code counts as a refusal of the content.
	refusalAllowance = 32
	// maxAllowance is also the constant allowance of rejections.
	maxAllowance = 128
)

// allowances is safe for concurrent use.
type allowances struct {
	mutex  sync.Mutex
	byCode map[int]int
}

func (a *allowances) getAllowance(failure error) int {
	if errors.Is(failure, errRejected) {
		return maxAllowance
	}
	if getRetryAfter(failure) > 0 {
		return 0
	}
	return a.getCodeAllowance(getFailureCode(failure))
}

func (a *allowances) getCodeAllowance(code int) int {
	return a.updateAllowance(code, func(allowance int) int { return allowance })
}

func (a *allowances) isRefusal(failure error) bool {
	return a.getAllowance(failure) >= refusalAllowance
}

func (a *allowances) doubleAllowance(code int) {
	a.updateAllowance(code, func(allowance int) int { return min(max(2*allowance, 2), maxAllowance) })
}

func (a *allowances) clearAllowance(code int) { a.updateAllowance(code, func(int) int { return 0 }) }

func (a *allowances) updateAllowance(code int, update func(int) int) int {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	allowance, isKnown := a.byCode[code]
	if !isKnown {
		allowance = initialAllowance
	}
	a.byCode[code] = update(allowance)
	return a.byCode[code]
}
