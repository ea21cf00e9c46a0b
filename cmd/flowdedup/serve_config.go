package main

import (
	"errors"
	"fmt"
	"io"
	"os"
	"reflect"
	"slices"
	"strings"

	"github.com/alecthomas/kong"
	"go.yaml.in/yaml/v4"
)

// serveVariablePrefix separates a node's variables from a client's: --api and --credentials exist on both.
const serveVariablePrefix = "FLOWDEDUP_SERVE_"

// addServerVariables gives every flag of serve and agent an environment variable.
func addServerVariables(parser *kong.Kong) error {
	for _, command := range parser.Model.Children {
		prefix := map[string]string{"serve": serveVariablePrefix, "agent": "FLOWDEDUP_AGENT_"}[command.Name]
		if prefix == "" {
			continue
		}
		for _, flag := range command.Flags {
			if len(flag.Envs) == 0 {
				flag.Envs = []string{prefix + strings.ToUpper(strings.ReplaceAll(flag.Name, "-", "_"))}
				flag.Tag.Envs = flag.Envs
			}
		}
	}
	return nil
}

// unsetServeVariables keeps child processes from inheriting the configuration of another node.
func unsetServeVariables() {
	for _, variable := range os.Environ() {
		if name, _, _ := strings.Cut(variable, "="); strings.HasPrefix(name, serveVariablePrefix) {
			_ = os.Unsetenv(name) // cannot fail on Unix
		}
	}
}

// configFile is a flag that names a YAML file whose keys are the command's other flags.
type configFile string

// BeforeResolve is called by the command-line parser. Flags and environment variables take precedence over the file.
func (configFile) BeforeResolve(parsed *kong.Context, trace *kong.Path) error {
	path := fmt.Sprint(parsed.FlagValue(trace.Flag))
	if path == "" {
		return nil
	}
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	flags := map[string]*kong.Flag{}
	for _, flag := range parsed.Selected().Flags {
		flags[flag.Name] = flag
	}
	delete(flags, trace.Flag.Name)
	values, err := parseConfigFile(content, flags)
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	parsed.AddResolver(kong.ResolverFunc(func(_ *kong.Context, _ *kong.Path, flag *kong.Flag) (any, error) {
		if slices.ContainsFunc(flag.Envs, isVariableSet) {
			return nil, nil
		}
		return values[flag], nil
	}))
	return nil
}

func isVariableSet(name string) bool {
	_, isSet := os.LookupEnv(name)
	return isSet
}

// parseConfigFile returns the value of each of flags that content sets.
func parseConfigFile(content []byte, flags map[string]*kong.Flag) (map[*kong.Flag]any, error) {
	text, err := decodeConfigText(content)
	if err != nil {
		return nil, err
	}
	values := map[*kong.Flag]any{}
	var document yaml.Node
	decoder := yaml.NewDecoder(strings.NewReader(text))
	if err := decoder.Decode(&document); errors.Is(err, io.EOF) {
		return values, nil
	} else if err != nil {
		return nil, explainSyntaxError(text, err)
	}
	if !errors.Is(decoder.Decode(new(yaml.Node)), io.EOF) {
		return nil, errors.New("the file has content after its first YAML document")
	}
	root := document.Content[0]
	if root.Kind != yaml.MappingNode {
		return nil, fmt.Errorf("line %d: expected lines of the form \"key: value\"", root.Line)
	}
	for pair := range slices.Chunk(root.Content, 2) {
		key := pair[0]
		flag := flags[strings.ToLower(strings.ReplaceAll(key.Value, "_", "-"))]
		if flag == nil {
			return nil, fmt.Errorf("line %d: unknown key %q; the command's --help lists the keys", key.Line, key.Value)
		}
		if values[flag] != nil {
			return nil, fmt.Errorf("line %d: duplicate key %q", key.Line, key.Value)
		}
		value, err := convertConfigValue(pair[1], flag)
		if err == nil { // The parser repeats this step, but its error would have no line number.
			err = flag.Parse(kong.Scan().PushTyped(value, kong.FlagValueToken), reflect.New(flag.Target.Type()).Elem())
		}
		if err != nil {
			return nil, fmt.Errorf("line %d: %s", key.Line, strings.TrimPrefix(err.Error(), "--"))
		}
		values[flag] = value
	}
	return values, nil
}

// convertConfigValue returns node in the form that flag parses. A scalar stays text, so YAML's implicit types have
// no effect.
func convertConfigValue(node *yaml.Node, flag *kong.Flag) (any, error) {
	switch {
	case node.ShortTag() == "!!null":
		return nil, fmt.Errorf("%s has no value", flag.Name)
	case flag.IsMap():
		var entries map[string]string
		if node.Decode(&entries) != nil { // The error would quote the value, which may be a secret.
			return nil, fmt.Errorf("%s must be a mapping of distinct names to text", flag.Name)
		}
		var pairs []string
		for name, value := range entries {
			if strings.TrimSpace(value) == "" {
				return nil, fmt.Errorf("%s has a name without a value", flag.Name)
			}
			pairs = append(pairs, name+"="+value)
		}
		return kong.JoinEscaped(pairs, flag.Tag.MapSep), nil
	case node.Kind == yaml.ScalarNode:
		return node.Value, nil
	case flag.IsSlice() || flag.Tag.Has("list"):
		var elements []string
		err := node.Decode(&elements)
		return strings.Join(elements, ","), err
	}
	return nil, fmt.Errorf("%s must be a single value", flag.Name)
}
