// Package layout checks the sizes of the product's packages and types. The rules for imports are in .golangci.yml.
package layout

import (
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"io/fs"
	"os"
	"path"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const (
	maxPackageLineCount = 5000
	maxTypeMethodCount  = 80
	// lineLimitExemptPackage may exceed maxPackageLineCount, because it is one state machine.
	lineLimitExemptPackage = "internal/store/registry"
)

func TestPackagesAndTypesStayWithinTheirSizeLimits(t *testing.T) {
	repository, fileSet := os.DirFS("../.."), token.NewFileSet()
	lineCounts, methodCounts := map[string]int{}, map[string]int{}
	countFile := func(name string, _ fs.DirEntry, err error) error {
		directory := path.Dir(name)
		if err != nil || path.Ext(name) != ".go" || strings.HasSuffix(name, "_test.go") {
			return err
		}
		source, err := fs.ReadFile(repository, name)
		require.NoError(t, err)
		file, err := parser.ParseFile(fileSet, name, source, parser.SkipObjectResolution)
		require.NoError(t, err)
		lineCounts[directory] += fileSet.File(file.Pos()).LineCount()
		for _, receiverType := range listReceiverTypes(file) {
			methodCounts[directory+"."+receiverType]++
		}
		return nil
	}
	for _, root := range []string{"cmd", "internal"} {
		require.NoError(t, fs.WalkDir(repository, root, countFile))
	}
	require.NotEmpty(t, methodCounts)
	delete(lineCounts, lineLimitExemptPackage)
	for directory, lineCount := range lineCounts {
		assert.LessOrEqual(t, lineCount, maxPackageLineCount, "lines of %s, without its tests", directory)
	}
	for typeName, methodCount := range methodCounts {
		assert.LessOrEqual(t, methodCount, maxTypeMethodCount, "methods of %s", typeName)
	}
}

// listReceiverTypes returns the name of the receiver's type for each method in file.
func listReceiverTypes(file *ast.File) (names []string) {
	for _, declaration := range file.Decls {
		if function, isFunction := declaration.(*ast.FuncDecl); isFunction && function.Recv != nil {
			name, _, _ := strings.Cut(types.ExprString(function.Recv.List[0].Type), "[")
			names = append(names, strings.TrimPrefix(name, "*"))
		}
	}
	return names
}
