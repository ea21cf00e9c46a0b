package api

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"time"
)

const creationRetryDelay = 100 * time.Millisecond

// CreateCluster creates a cluster from the node's seeds. While the node or a seed does not answer, it passes the error
// to reportDelay, unless that is nil, and tries again. An *Error with status 409 means that a cluster exists.
func (c *Client) CreateCluster(ctx context.Context, reportDelay func(error)) error {
	var lastError error
	for {
		_, err := decodeBody[struct{}](c.sendRequest(ctx, http.MethodPost, "cluster", nil, nil))
		if err == nil || ctx.Err() == nil && !isTemporary(err) {
			return err
		}
		if ctx.Err() == nil || lastError == nil {
			lastError = err
		}
		if reportDelay != nil {
			reportDelay(lastError)
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("the creation of the cluster is not confirmed, and can be repeated safely: %w", lastError)
		case <-time.After(creationRetryDelay):
		}
	}
}

func isTemporary(err error) bool {
	if failure, hasAnswered := errors.AsType[*Error](err); hasAnswered {
		return failure.StatusCode >= http.StatusInternalServerError
	}
	_, isNetworkError := errors.AsType[net.Error](err)
	return isNetworkError
}
