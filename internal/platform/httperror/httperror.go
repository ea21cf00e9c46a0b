// Package httperror defines the JSON body of a failed request to the HTTP API. The API's routes and the
// authentication in front of them both write it.
package httperror

import (
	"encoding/json"
	"net/http"
)

// Error is the body of every response whose status is not 200.
type Error struct {
	// StatusCode is the HTTP status of the response.
	StatusCode int    `json:"-"`
	Message    string `json:"error"`
}

func (e *Error) Error() string { return e.Message }

// Write sends a response with statusCode whose body is an Error with message.
func Write(writer http.ResponseWriter, statusCode int, message string) {
	writer.Header().Set("Content-Type", "application/json")
	writer.WriteHeader(statusCode)
	_ = json.NewEncoder(writer).Encode(Error{Message: message}) // Encode fails only if the client has disconnected.
}
