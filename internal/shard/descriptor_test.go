package shard

import (
	"go/ast"
	"go/parser"
	"go/token"
	"maps"
	"path/filepath"
	"reflect"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
)

func TestEveryTableHasADescriptor(t *testing.T) {
	paths, err := filepath.Glob("*.go")
	require.NoError(t, err)
	var declared []table
	for _, path := range paths {
		file, err := parser.ParseFile(token.NewFileSet(), path, nil, 0)
		require.NoError(t, err)
		for node := range ast.Preorder(file) {
			if spec, isSpec := node.(*ast.ValueSpec); isSpec && len(spec.Values) == 1 {
				if typeName, isName := spec.Type.(*ast.Ident); isName && typeName.Name == "table" {
					declared = append(declared, table(spec.Values[0].(*ast.BasicLit).Value[1]))
				}
			}
		}
	}
	require.ElementsMatch(t, declared, slices.Collect(maps.Keys(tableDescriptors)))
	for _, descriptor := range tableDescriptors {
		require.NotEmpty(t, descriptor.description)
	}
}

func TestEveryOperationHasADescriptor(t *testing.T) {
	// These pointer fields of a command accompany an operation.
	modifiers := []string{"PastRetentionUnixMilli", "Intent", "Call", "Origin"}
	operationNames := map[*operationDescriptor]string{&unknownOperation: "an unknown operation"}
	for _, field := range reflect.VisibleFields(reflect.TypeFor[object.Command]()) {
		if field.Type.Kind() != reflect.Pointer || !field.IsExported() || slices.Contains(modifiers, field.Name) {
			continue
		}
		command := &object.Command{}
		reflect.ValueOf(command).Elem().FieldByIndex(field.Index).Set(reflect.New(field.Type.Elem()))
		descriptor := findOperation(command, cluster.SupportedVersion)
		require.Empty(t, operationNames[descriptor], "Command.%s has no descriptor of its own", field.Name)
		require.NotNil(t, descriptor.execute, field.Name)
		require.NotNil(t, descriptor.getSpaceUse, field.Name)
		require.True(t, command.GetContent() == nil || GetSpaceUse(command).AddsData, field.Name)
		operationNames[descriptor] = field.Name
	}
	require.Len(t, operationNames, len(operationDescriptors)+1)
}
