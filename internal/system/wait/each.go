package wait

import "iter"

// Each calls call for all items at once, and yields the results as they come.
// Calls go on after the loop is left, so the caller ends them by their context.
func Each[Item, Result any](items []Item, call func(Item) (Result, error)) iter.Seq2[Result, error] {
	type outcome struct {
		result Result
		err    error
	}
	return func(yield func(Result, error) bool) {
		outcomes := make(chan outcome, len(items))
		for _, item := range items {
			go func() {
				result, err := call(item)
				outcomes <- outcome{result, err}
			}()
		}
		for range items {
			if o := <-outcomes; !yield(o.result, o.err) {
				return
			}
		}
	}
}
