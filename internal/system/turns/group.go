package turns

import "container/list"

// A group is a node in the tree of waiting callers: either one caller, or a name with the groups under it that have a
// waiting caller.
type group struct {
	name   string
	parent *group
	place  *list.Element // among the parent's members

	members list.List // of *group, in the order of their turns
	named   map[string]*group
	called  chan struct{} // of a caller; closed when its turn comes
}

// join adds a caller under names, and returns it.
func (g *group) join(names []string) *group {
	for _, name := range names {
		if g.named == nil {
			g.named = map[string]*group{}
		}
		if g.named[name] == nil {
			g.named[name] = g.add(&group{name: name})
		}
		g = g.named[name]
	}
	return g.add(&group{called: make(chan struct{})})
}

func (g *group) add(member *group) *group {
	member.parent, member.place = g, g.members.PushBack(member)
	return member
}

// next returns the caller whose turn it is, and sends its groups to the back.
func (g *group) next() *group {
	for g.called == nil {
		first := g.members.Front()
		g.members.MoveToBack(first)
		g = first.Value.(*group)
	}
	return g
}

// leave removes a caller, and the groups that this leaves empty.
func (g *group) leave() {
	for ; g.parent != nil && g.members.Len() == 0; g = g.parent {
		g.parent.members.Remove(g.place)
		delete(g.parent.named, g.name)
	}
}
