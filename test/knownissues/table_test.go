package knownissues

import (
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const repositoryRoot = "../.."

func readTable(t *testing.T) []row {
	t.Helper()
	rows, err := parseTable(tableText)
	require.NoError(t, err)
	return rows
}

func readFile(t *testing.T, path string) string {
	t.Helper()
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	return string(content)
}

func listFiles(t *testing.T, pattern string) []string {
	t.Helper()
	paths, err := filepath.Glob(pattern)
	require.NoError(t, err)
	return paths
}

func getScriptPath(name string) string { return filepath.Join("testdata", name, "reproduce.py") }

// listMarkedGoTests returns the names of the repository's functions that call ExpectFailure.
func listMarkedGoTests(t *testing.T) (names []string) {
	t.Helper()
	for _, directory := range []string{"cmd", "internal", "test"} {
		root := filepath.Join(repositoryRoot, directory)
		err := filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
			switch {
			case err != nil:
				return err
			case entry.Name() == "node_modules" || entry.Name() == "testdata" || entry.Name() == "knownissues":
				return fs.SkipDir
			case !strings.HasSuffix(path, "_test.go"):
				return nil
			}
			for function := range strings.SplitSeq(readFile(t, path), "\nfunc ") {
				if strings.Contains(function, "knownissues.ExpectFailure(") {
					name, _, _ := strings.Cut(function, "(")
					names = append(names, name)
				}
			}
			return nil
		})
		require.NoError(t, err)
	}
	return names
}

func TestTableListsEveryScriptAndMarkedGoTest(t *testing.T) {
	var listed []string
	for _, row := range readTable(t) {
		listed = append(listed, row.name)
	}
	existing := listMarkedGoTests(t)
	for _, directory := range listFiles(t, "testdata/*") {
		if name := filepath.Base(directory); name != "lib" {
			assert.FileExists(t, getScriptPath(name))
			existing = append(existing, name)
		}
	}
	assert.ElementsMatch(t, listed, existing, "list A is tests.txt, and list B the scripts and marked Go tests")
}

func TestKnownIssuesPageListsEveryOpenBug(t *testing.T) {
	var open, described []string
	for _, row := range readTable(t) {
		if row.expectation != expectFixed {
			open = append(open, strings.ToLower(row.group)+": "+row.name)
		}
	}
	_, body, _ := strings.Cut(readFile(t, repositoryRoot+"/docs/known-issues.md"), "|---|---|---|---|\n")
	for _, cells := range regexp.MustCompile(`(?m)^\|(.*?)\|(.*)\|(.*)\|(.*)\|$`).FindAllStringSubmatch(body, -1) {
		group := strings.ToLower(strings.TrimSpace(cells[1]))
		assert.NotEmpty(t, strings.TrimSpace(cells[2]), "group %q has no description", group)
		assert.NotEmpty(t, strings.TrimSpace(cells[3]), "group %q has no remedy", group)
		for name := range strings.SplitSeq(cells[4], ",") {
			described = append(described, group+": "+strings.Trim(name, "` "))
		}
	}
	assert.ElementsMatch(t, open, described, "list A is tests.txt, and list B docs/known-issues.md")
}

func TestEveryLibraryFileIsUsed(t *testing.T) {
	unused := listFiles(t, "testdata/lib/*.*")
	for queue := listFiles(t, getScriptPath("*")); len(queue) > 0; queue = queue[1:] {
		source := readFile(t, queue[0])
		unused = slices.DeleteFunc(unused, func(path string) bool {
			name := regexp.QuoteMeta(strings.TrimSuffix(filepath.Base(path), ".py"))
			isUsed := regexp.MustCompile(`(?:from |import |")` + name + `\b`).MatchString(source)
			if isUsed {
				queue = append(queue, path)
			}
			return isUsed
		})
	}
	assert.Empty(t, unused, "no script uses these files")
}
