// Package display renders API responses for a terminal.
//
// Span names, service names and attributes come from the instrumented applications. All output
// passes through Printer, which escapes every character that a terminal could interpret.
package display

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"
	"math"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"
	"unicode"
	"unicode/utf16"
	"unicode/utf8"

	"flowdedup/internal/query/api"
)

// Printer buffers escaped lines and table rows. Consecutive rows are aligned as one table.
type Printer struct {
	output *bufio.Writer
	table  *tabwriter.Writer
}

// NewPrinter returns a printer that writes to output.
func NewPrinter(output io.Writer) *Printer {
	buffered := bufio.NewWriter(output)
	return &Printer{output: buffered, table: tabwriter.NewWriter(buffered, 0, 0, 2, ' ', 0)}
}

// Printf prints one line.
func (p *Printer) Printf(format string, arguments ...any) {
	p.PrintRow(fmt.Sprintf(format, arguments...))
}

// PrintRow prints one table row, or an empty line if there are no cells.
func (p *Printer) PrintRow(cells ...any) {
	texts := make([]string, len(cells))
	for index, cell := range cells {
		texts[index] = EscapeText(fmt.Sprint(cell))
	}
	fmt.Fprintln(p.table, strings.Join(texts, "\t"))
}

// PrintJSON prints value as one line of JSON that consists of graphic characters only.
func (p *Printer) PrintJSON(value any) error {
	encoded, err := json.Marshal(value)
	if err != nil {
		return err
	}
	return p.PrintEncodedJSON(encoded, math.MaxInt)
}

// PrintEncodedJSON is PrintJSON for compact JSON. It prints encoded unchanged if the escapes would take the line above
// maxEscapedSize bytes, so that must be math.MaxInt for a terminal.
func (p *Printer) PrintEncodedJSON(encoded []byte, maxEscapedSize int) error {
	line := make([]byte, 0, len(encoded)+1)
	for _, character := range string(encoded) {
		if unicode.IsGraphic(character) {
			line = utf8.AppendRune(line, character)
			continue
		}
		for _, unit := range utf16.AppendRune(nil, character) {
			line = fmt.Appendf(line, `\u%04x`, unit)
		}
	}
	if len(encoded) < maxEscapedSize && len(line) >= maxEscapedSize {
		line = append(line[:0], encoded...)
	}
	_, err := p.output.Write(append(line, '\n'))
	return err
}

// Flush writes the buffered output and returns the first write error.
func (p *Printer) Flush() error {
	if err := p.table.Flush(); err != nil {
		return err
	}
	return p.output.Flush()
}

// EscapeText replaces control and format characters with Go escape sequences, and invalid UTF-8
// with U+FFFD.
func EscapeText(text string) string {
	var escaped strings.Builder
	for _, character := range text {
		if unicode.IsGraphic(character) {
			escaped.WriteRune(character)
		} else {
			escaped.WriteString(strings.Trim(strconv.QuoteRuneToASCII(character), "'"))
		}
	}
	return escaped.String()
}

// QuoteForShell returns text as one literal word of a POSIX shell.
func QuoteForShell(text string) string { return "'" + strings.ReplaceAll(text, "'", `'\''`) + "'" }

// formatSeconds returns a duration string with at most three significant digits.
func formatSeconds(seconds float64) string {
	const maxSeconds = float64(math.MaxInt64 / time.Second)
	duration, unit := time.Duration(min(seconds, maxSeconds)*float64(time.Second)), time.Nanosecond
	for duration.Abs()/unit >= 1000 && unit < time.Second {
		unit *= 10
	}
	return duration.Round(unit).String()
}

// formatOptionalSeconds is formatSeconds, or "-" for nil.
func formatOptionalSeconds(seconds *float64) string {
	if seconds == nil {
		return "-"
	}
	return formatSeconds(*seconds)
}

// formatThreshold returns a duration string with every digit of seconds.
func formatThreshold(seconds float64) string {
	return time.Duration(math.Round(seconds * float64(time.Second))).String()
}

// formatBounds returns the range of a percentile, or "-" if there is none.
func formatBounds(seconds *api.Bounds) string {
	if seconds == nil {
		return "-"
	}
	return formatSeconds(seconds[0]) + "-" + formatSeconds(seconds[1])
}

// shortenText limits a table cell to 80 characters.
func shortenText(text string) string {
	if prefix := fmt.Sprintf("%.79s", text); len(prefix) < len(text) {
		return prefix + "…"
	}
	return text
}

// indentText indents text to its depth in a tree. Levels beyond 24 are not indented further.
func indentText(text string, depth int) string {
	return strings.Repeat("  ", min(depth, 24)) + shortenText(text)
}
