package world

import (
	"fmt"
	"reflect"
	"slices"
	"strings"
	"time"

	"baton/internal/core/delivery"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/signed"
	"baton/internal/core/statement"
	"baton/internal/engine/frame"
	"baton/internal/engine/machine"
)

// Logf adds a line to the trace, if the node is traced.
func (n *Node) Logf(format string, args ...any) {
	if w := n.world; n.Traced && w.Trace != nil {
		to := w.Trace
		if w.apart {
			to = &n.lane.trace
		}
		fmt.Fprintf(to, "%11.6f %s %s\n", n.lane.now.Seconds(), n.Name, fmt.Sprintf(format, args...))
	}
}

// Breakf ends the run with an error of this node's.
func (n *Node) Breakf(format string, args ...any) {
	n.lane.breakf("%s %w", n.Name, fmt.Errorf(format, args...))
}

func (p *process) trace(event machine.Event) {
	if _, tick := event.(machine.Tick); tick && len(p.out.List) == 0 {
		return
	}
	p.node.Logf("< %s", describer{p}.describe(reflect.ValueOf(event)))
	for _, effect := range p.out.List {
		p.node.Logf("  > %s", describer{p}.describe(reflect.ValueOf(effect)))
	}
}

// Describe returns an event, effect or frame in short.
func Describe[T any](v T) string { return describer{}.describe(reflect.ValueOf(v)) }

// A describer that has a process gives peers by name.
type describer struct{ *process }

func (d describer) describe(v reflect.Value) string {
	if !v.IsValid() {
		return "nil"
	}
	if text, known := d.describeKnown(v); known {
		return text
	}
	var parts []string
	switch v.Kind() {
	case reflect.Pointer, reflect.Interface:
		return d.describe(v.Elem())
	case reflect.Struct:
		for field, value := range v.Fields() {
			if field.IsExported() && field.Type.Size() > 0 && (!value.IsZero() || value.CanInt()) {
				parts = append(parts, field.Name+"="+d.describe(value))
			}
		}
		return v.Type().Name() + "{" + strings.Join(parts, " ") + "}"
	case reflect.Slice, reflect.Array:
		if v.Len() > 8 {
			return fmt.Sprintf("[%d items]", v.Len())
		}
		for i := range v.Len() {
			parts = append(parts, d.describe(v.Index(i)))
		}
		return "[" + strings.Join(parts, " ") + "]"
	case reflect.Func, reflect.Map:
		return v.Kind().String()
	default:
		return fmt.Sprint(v)
	}
}

func (d describer) describeKnown(v reflect.Value) (string, bool) {
	if rows, is := reflect.TypeAssert[delivery.RowSet](v); is {
		return fmt.Sprint(slices.Collect(rows.All())), true
	}
	if v.Kind() == reflect.Array && v.Type().Elem().Kind() == reflect.Uint8 && v.Len() == 32 {
		id := v.Convert(reflect.TypeFor[[32]byte]()).Interface().([32]byte)
		if d.process != nil && d.node.world.byID[id] != nil {
			return d.node.world.byID[id].Name, true
		}
		return fmt.Sprintf("%x", id[:2]), true
	}
	switch x := v.Interface().(type) {
	case machine.Conn:
		if d.process != nil && d.conns[x] != nil {
			return fmt.Sprintf("%d(%s)", x, d.conns[x].peer.node.Name), true
		}
	case delivery.LotSet:
		return fmt.Sprint(slices.Collect(x.All())), true
	case network.Peer:
		return strings.TrimSuffix(x.Addr, ":1"), true
	case signed.Message:
		return string(x.Kind), true
	case identity.Signature:
		return "yes", true
	case statement.Admitted:
		return Describe(x.ID), true
	case frame.Lot:
		return fmt.Sprintf("%x/%d", x.Delivery[:2], x.Index), true
	case frame.Piece:
		return fmt.Sprintf("%s/%d", Describe(x.Lot), x.Row), true
	case frame.Range:
		return fmt.Sprintf("%s[%d+%d]", Describe(x.Piece), x.Offset, x.Length), true
	case time.Time:
		return fmt.Sprintf("%.3fs", x.Sub(Epoch).Seconds()), true
	case error, fmt.Stringer:
		return fmt.Sprint(x), true
	}
	return "", false
}
