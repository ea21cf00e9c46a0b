package main

import (
	"fmt"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	textunicode "golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// decodeConfigText returns content as UTF-8 with line feeds. It refuses invisible characters outside comments, because
// the YAML parser takes them for part of a value, or reports a later line.
func decodeConfigText(content []byte) (string, error) {
	decoded, _, err := transform.Bytes(textunicode.BOMOverride(transform.Nop), content)
	if err != nil {
		return "", err
	}
	text := strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(string(decoded))
	for index, line := range strings.Split(text, "\n") {
		if err := checkCharacters(line); err != nil {
			return "", fmt.Errorf("line %d: %w", index+1, err)
		}
	}
	return text, nil
}

func checkCharacters(line string) error {
	isComment, previous := false, ' '
	for index, character := range []rune(line) {
		isComment = isComment || character == '#' && unicode.IsSpace(previous)
		// The parser ends a comment at a line or paragraph separator.
		isAllowedInComment := !unicode.In(character, unicode.Cc, unicode.Zl, unicode.Zp)
		switch {
		case character == utf8.RuneError:
			return fmt.Errorf("column %d is not UTF-8", index+1)
		case !unicode.IsPrint(character) && character != '\t' && (!isComment || !isAllowedInComment):
			return fmt.Errorf("column %d has the invisible character %U", index+1, character)
		}
		previous = character
	}
	return nil
}

// explainSyntaxError names a tab in the indentation of text, which the parser's err does not.
func explainSyntaxError(text string, err error) error {
	index := slices.IndexFunc(strings.Split(text, "\n"), func(line string) bool {
		return strings.HasPrefix(strings.TrimLeft(line, " "), "\t") && strings.TrimSpace(line) != ""
	})
	if index < 0 {
		return err
	}
	return fmt.Errorf("line %d: the line is indented with a tab, and YAML needs spaces (%w)", index+1, err)
}
