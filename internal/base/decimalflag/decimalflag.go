// Package decimalflag replaces kong's decoder of integers, which reads 010 as 8.
package decimalflag

import (
	"fmt"
	"math/big"
	"reflect"
	"strings"

	"github.com/alecthomas/kong"
)

// RegisterMappers is a kong.OptionFunc that makes the flags and arguments of every integer kind decimal.
func RegisterMappers(parser *kong.Kong) error {
	for kind := reflect.Int; kind <= reflect.Uint64; kind++ {
		if err := kong.KindMapper(kind, kong.MapperFunc(decodeDecimal)).Apply(parser); err != nil {
			return err
		}
	}
	return nil
}

func decodeDecimal(ctx *kong.DecodeContext, target reflect.Value) error {
	var text string
	if err := ctx.Scan.PopValueInto("integer", &text); err != nil {
		return err
	}
	switch number, isValid := new(big.Int).SetString(strings.TrimSpace(text), 10); {
	case isValid && target.CanInt() && number.IsInt64() && !target.OverflowInt(number.Int64()):
		target.SetInt(number.Int64())
	case isValid && target.CanUint() && number.IsUint64() && !target.OverflowUint(number.Uint64()):
		target.SetUint(number.Uint64())
	default:
		return fmt.Errorf("invalid number %q: expected a decimal %s", text, target.Kind())
	}
	return nil
}
