package main

import (
	"errors"
	"strings"

	"github.com/alecthomas/kong"
	"golang.org/x/net/http/httpguts"
)

// headerMap is a flag of the form "name=value;name=value". Its values may be secrets, so no error quotes them.
type headerMap map[string]string

// Decode leaves the checks to checkHeaders, because the parser adds a variable's value to its error.
func (m *headerMap) Decode(ctx *kong.DecodeContext) error {
	var text string
	if err := ctx.Scan.PopValueInto("headers", &text); err != nil {
		return err
	}
	if *m == nil {
		*m = headerMap{}
	}
	for _, pair := range kong.SplitEscaped(text, ctx.Value.Tag.MapSep) {
		name, value, _ := strings.Cut(pair, "=")
		(*m)[strings.TrimSpace(name)] = strings.TrimSpace(value)
	}
	return nil
}

func (m *headerMap) checkHeaders() error {
	for name, value := range *m {
		if !httpguts.ValidHeaderFieldName(name) || !httpguts.ValidHeaderFieldValue(value) || value == "" {
			return errors.New("--export-headers must be HTTP headers in the form name=value;name=value")
		}
	}
	return nil
}
