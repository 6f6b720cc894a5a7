package follow

import (
	"reflect"
	"testing"

	"baton/internal/core/identity"
	"baton/internal/core/wire"
)

func TestOneNodeNeitherInventsNorHidesAnAbsence(t *testing.T) {
	gone, invented := wire.Absence{Relay: identity.ID{1}, At: 50}, wire.Absence{Relay: identity.ID{2}, At: 90}
	list := func(since int64, away ...wire.Absence) wire.Absences {
		return wire.Absences{Since: since, Latest: away}
	}
	for name, c := range map[string]struct {
		lists []wire.Absences
		want  wire.Absences
	}{
		"one invents":                 {[]wire.Absences{list(0, invented, invented), list(10), list(20)}, list(20)},
		"one hides":                   {[]wire.Absences{list(0), list(10, gone), list(20, gone)}, list(10, gone)},
		"one hides, and one is new":   {[]wire.Absences{list(0), list(10, gone), list(70)}, list(50)},
		"only one goes back that far": {[]wire.Absences{list(0), list(70), list(80)}, list(70)},
	} {
		if got := agreed(c.lists, 1); !reflect.DeepEqual(got, c.want) {
			t.Errorf("%s: got %+v, want %+v", name, got, c.want)
		}
	}
}
