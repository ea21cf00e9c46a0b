package loadgen

import (
	"strings"

	"go.opentelemetry.io/collector/pdata/ptrace"
)

// operationKind selects the span kind and the attributes of an operation.
type operationKind uint8

const (
	kindHTTPServer operationKind = iota
	kindRPCServer
	kindRPCClient
	kindDatabase
	kindInternal
	kindHTTPClient
)

// operationSpec identifies an operation.
type operationSpec struct {
	kind     operationKind
	name     string
	isFailed bool
	// variant, unless 0, adds values of variable length, and selects the text of a database statement.
	variant int32
}

// getClientSpec returns the operation that calls s.
func (s operationSpec) getClientSpec() operationSpec {
	if s.kind == kindHTTPServer && s.variant != 0 {
		s.kind = kindHTTPClient
	} else {
		s.kind = kindRPCClient
	}
	return s
}

// operation holds the span fields that do not depend on the position of the span in its trace.
type operation struct {
	name   string
	fields template // kind, attributes and events
	// variableTexts and exception are the attributes of variable length of the span, and of its last event.
	variableTexts, exception []variableText
	status                   []byte // the encoded field, unless fields has it
	// eventTimeOffsets locates the timestamps of the events in fields.
	eventTimeOffsets []int
	// isKeyedByTrace makes the random digits of fields depend on the trace instead of the span.
	isKeyedByTrace bool
}

func newOperation(spec operationSpec) *operation {
	spanKind, attributes := describeOperation(spec)
	var status []byte
	if spec.isFailed {
		status = appendVarintField(nil, fieldStatusCode, uint64(ptrace.StatusCodeError))
		attributes = append(attributes, attribute{"error.type", "timeout"})
	}
	fields := template{data: appendVarintField(nil, fieldSpanKind, uint64(spanKind))}
	fields.addAttributes(fieldSpanAttributes, attributes)
	fields.addAttributes(fieldSpanAttributes, []attribute{
		{keyRequestID, randomText{"", 32}},
		{keyUserID, randomText{"usr_", 16}},
		{keyEntityID, randomText{"txn_", 18}},
		{keyThread, randomText{"io-worker-", 2}},
	})
	result := &operation{name: spec.name, fields: fields, status: appendBytesField(nil, fieldSpanStatus, status)}
	if spec.variant != 0 {
		result.variableTexts, result.exception = describeVariableTexts(spec)
	}
	return result
}

// describeOperation returns the span kind and the five constant attributes of spec.
func describeOperation(spec operationSpec) (ptrace.SpanKind, []attribute) {
	httpStatus, grpcStatus := 200, 0
	if spec.isFailed {
		httpStatus, grpcStatus = 504, 4
	}
	spanKind := ptrace.SpanKindServer
	if spec.kind == kindRPCClient || spec.kind == kindHTTPClient {
		spanKind = ptrace.SpanKindClient
	}
	switch spec.kind {
	case kindHTTPServer, kindHTTPClient:
		method, route, _ := strings.Cut(spec.name, " ")
		return spanKind, []attribute{
			{"http.method", method}, {"http.route", route}, {"http.response.status_code", httpStatus},
			{"url.scheme", "https"}, {"server.port", 8443},
		}
	case kindRPCServer, kindRPCClient:
		service, method, _ := strings.Cut(spec.name, "/")
		return spanKind, []attribute{
			{"rpc.system", "grpc"}, {"rpc.service", service}, {"rpc.method", method},
			{"rpc.grpc.status_code", grpcStatus}, {"server.port", 9090},
		}
	case kindDatabase:
		verb, table, _ := strings.Cut(spec.name, " ")
		return ptrace.SpanKindClient, []attribute{
			{"db.system", "postgresql"}, {"db.operation", verb}, {"db.sql.table", table},
			{"db.name", "main"}, {"server.port", 5432},
		}
	default:
		return ptrace.SpanKindInternal, []attribute{
			{"code.function", spec.name}, {"code.filepath", "app/handler.go"}, {"code.lineno", 17 * len(spec.name)},
			{"app.tier", "standard"}, {"retry.count", 0},
		}
	}
}

// resourceTemplate holds the fields of a Resource, and the schema URL of its ResourceSpans.
type resourceTemplate struct {
	template
	schemaURL string
}

func newResourceTemplate(serviceName string) *resourceTemplate {
	resource := new(resourceTemplate)
	resource.addAttributes(fieldResourceAttributes, []attribute{
		{"service.name", serviceName},
		{"service.version", "2.14.1"},
		{"deployment.environment.name", "production"},
		{"telemetry.sdk.language", "go"},
		{keyHostName, randomText{"host-", 8}},
		{keyPodName, randomText{serviceName + "-", 10}},
	})
	return resource
}
