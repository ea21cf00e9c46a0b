// Package otlpjson converts between OTLP/JSON and the protobuf encoding of traces, without building an object tree.
package otlpjson
