package baton

import (
	"encoding/json"
	"errors"
	"fmt"
	"reflect"
	"testing"
	"time"

	"baton/internal/core/fault"
	"baton/internal/core/listing"
	"baton/internal/files/dest"
	"baton/internal/home/label"
	"baton/internal/role/account"
)

// filled returns a T in which each exported field has a value that no other has. Of the booleans, only one is true.
func filled[T any](trueOne int) (value T, booleans int) {
	next := 0
	var fill func(v reflect.Value, depth int)
	fill = func(v reflect.Value, depth int) {
		switch next++; {
		case !v.CanSet():
		case v.Type() == reflect.TypeFor[time.Time]():
			v.Set(reflect.ValueOf(time.Unix(int64(next), 0)))
		case v.Kind() == reflect.Bool:
			v.SetBool(booleans == trueOne)
			booleans++
		case v.Kind() == reflect.String:
			v.SetString(fmt.Sprint(next))
		case v.CanInt(), v.CanUint(), v.CanFloat():
			v.Set(reflect.ValueOf(next).Convert(v.Type()))
		case v.Kind() == reflect.Pointer:
			v.Set(reflect.New(v.Type().Elem()))
			fill(v.Elem(), depth)
		case v.Kind() == reflect.Struct:
			for _, field := range v.Fields() {
				fill(field, depth)
			}
		case v.Kind() == reflect.Array:
			fill(v.Index(0), depth)
			fill(v.Index(1), depth)
		case v.Kind() == reflect.Slice:
			if depth < 2 { // a team's members are recipients too
				v.Set(reflect.MakeSlice(v.Type(), 1, 1))
				fill(v.Index(0), depth+1)
			}
		default:
			panic("can't fill a " + v.Type().String())
		}
	}
	fill(reflect.ValueOf(&value).Elem(), 0)
	return value, booleans
}

// fieldsOf adds the exported fields in v to all, by their paths.
func fieldsOf(all map[string]string, path string, v reflect.Value) map[string]string {
	switch v = reflect.Indirect(v); {
	case v.Kind() == reflect.Struct && v.Type() != reflect.TypeFor[time.Time]():
		for _, field := range reflect.VisibleFields(v.Type()) {
			if field.IsExported() && !field.Anonymous {
				fieldsOf(all, path+"."+field.Name, v.FieldByIndex(field.Index))
			}
		}
	case v.Kind() == reflect.Slice:
		for i := range v.Len() {
			fieldsOf(all, fmt.Sprint(path, "#", i), v.Index(i))
		}
	default:
		all[path] = fmt.Sprint(v)
	}
	return all
}

func carriesOver[From, To any](t *testing.T, convert func(From) To) {
	t.Helper()
	_, booleans := filled[From](0)
	for trueOne := range booleans + 1 {
		from, _ := filled[From](trueOne)
		want, got := fieldsOf(map[string]string{}, "", reflect.ValueOf(from)), fieldsOf(map[string]string{}, "", reflect.ValueOf(convert(from)))
		for path, value := range want {
			if got[path] != value {
				t.Fatalf("%T%s is %q, and becomes %q", from, path, value, got[path])
			}
		}
		if len(got) != len(want) {
			t.Fatalf("%T has %d fields, and its twin has %d", from, len(want), len(got))
		}
	}
}

func TestEveryFieldIsCarriedOver(t *testing.T) {
	carriesOver(t, statusOf)
	carriesOver(t, Status.internal)
	carriesOver(t, custodyOf)
	carriesOver(t, Who.internal)
	carriesOver(t, progressOf)
	carriesOver(t, listingOf)
	if list, _ := filled[*listing.Listing](0); !reflect.DeepEqual(list, listingOf(list).internal()) {
		t.Error("a listing does not come back as it was")
	}
}

func sameJSON[From, To any](t *testing.T, convert func(From) To, more ...From) {
	t.Helper()
	var zero From
	_, booleans := filled[From](0)
	for trueOne := range booleans + 1 {
		from, _ := filled[From](trueOne)
		more = append(more, from)
	}
	for _, from := range append(more, zero) {
		want, err := json.Marshal(from)
		got, errTwin := json.Marshal(convert(from))
		if err = errors.Join(err, errTwin); err != nil || string(got) != string(want) {
			t.Fatalf("%T: %v\n got %s\nwant %s", from, err, got, want)
		}
	}
}

func TestPublicTypesHaveTheJSONOfTheInternalOnes(t *testing.T) {
	sameJSON(t, statusOf, account.Status{Recipients: []account.Recipient{}}, account.Status{Recipients: []account.Recipient{{}}})
	sameJSON(t, custodyOf, account.Custody{Holders: []account.Holder{}})
	sameJSON(t, Who.internal)
	sameJSON(t, func(l label.Label) Label { return Label(l) })
}

func TestAnErrorShowsWhatIsInTheWay(t *testing.T) {
	err := public(fault.Local.Wrap(&dest.InTheWay{Entries: []int{3}, Stamps: map[int]dest.Stamp{3: 7}, Extra: 2, Blocked: true}))
	if found, ok := errors.AsType[*InTheWay](err); !ok || !reflect.DeepEqual(found.Entries, []Obstacle{{3, 7}}) || found.Extra != 2 || !found.Blocked {
		t.Error("the entries are not found")
	}
	if _, ok := errors.AsType[*InTheWay](public(errLocked)); ok {
		t.Error("a locked key is in the way")
	}
}

func TestBothEntriesHaveOneLayout(t *testing.T) {
	layout := func(of reflect.Type) string {
		text := fmt.Sprint(of.Size())
		for field := range of.Fields() {
			text += fmt.Sprintf(", %s %s at %d", field.Name, field.Type.Kind(), field.Offset)
		}
		return text
	}
	if ours, theirs := layout(reflect.TypeFor[Entry]()), layout(reflect.TypeFor[listing.Entry]()); ours != theirs {
		t.Errorf("an Entry is\n%s\nand its twin is\n%s", ours, theirs)
	}
}
