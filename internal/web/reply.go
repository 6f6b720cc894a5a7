package web

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"

	"baton"
	"baton/internal/core/delivery"
	"baton/internal/core/fault"
)

const (
	// maxBodyBytes has room for a selection of every second entry of the largest package.
	maxBodyBytes = 24 << 20
	// maxSignInBytes bounds what a stranger can make the server read.
	maxSignInBytes = 1 << 10
	// pageRows is how many files the page gets at once.
	pageRows = 200
)

// A download is an answer that the page saves as a file.
type download []byte

// answer serves what work returns, as JSON.
func answer[T any](work func(*http.Request) (T, error)) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		r.Body = http.MaxBytesReader(w, r.Body, maxBodyBytes)
		result, err := work(r)
		if err != nil {
			refuse(w, err)
			return
		}
		if file, is := any(result).(download); is {
			w.Header().Set("Content-Type", "application/octet-stream")
			_, _ = w.Write(file)
			return
		}
		writeJSON(w, http.StatusOK, result)
	})
}

// change is like [answer], for work on a JSON body.
func change[In, Out any](work func(context.Context, In) (Out, error)) http.Handler {
	return answer(func(r *http.Request) (out Out, err error) {
		in, err := body[In](r)
		if err != nil {
			return out, err
		}
		return work(r.Context(), in)
	})
}

// named is like [answer], for work on the delivery that the path names.
func named[T any](work func(context.Context, baton.DeliveryID, *http.Request) (T, error)) http.Handler {
	return answer(func(r *http.Request) (result T, err error) {
		id, err := delivery.ParseID(r.PathValue("id"))
		if err != nil {
			return result, fault.NotFound.Errorf("no such delivery: %w", err)
		}
		return work(r.Context(), baton.DeliveryID(id), r)
	})
}

// about is like [named], for a [query].
func about[T any](work func(context.Context, baton.DeliveryID, *http.Request) (T, error)) http.Handler {
	return named(func(ctx context.Context, id baton.DeliveryID, r *http.Request) (T, error) {
		return query(ctx, func(ctx context.Context) (T, error) { return work(ctx, id, r) })
	})
}

func body[T any](r *http.Request) (value T, err error) {
	decoder := json.NewDecoder(r.Body)
	decoder.DisallowUnknownFields()
	return value, fault.Usage.Wrap(decoder.Decode(&value))
}

// pageOf returns the rows that are shown from offset on.
func pageOf[T any](all []T, offset int) []T {
	all = all[min(max(offset, 0), len(all)):]
	return all[:min(pageRows, len(all))]
}

var statuses = map[fault.Class]int{
	fault.Usage: http.StatusBadRequest, fault.NotFound: http.StatusNotFound, fault.Local: http.StatusConflict,
	fault.Integrity: http.StatusBadGateway, fault.Later: http.StatusServiceUnavailable, fault.Other: http.StatusInternalServerError,
}

func refuse(w http.ResponseWriter, err error) {
	status := statuses[fault.ClassOf(err)]
	if errors.Is(err, errSignedOut) {
		status = http.StatusUnauthorized
	}
	writeJSON(w, status, problemOf(err))
}

func writeJSON[T any](w http.ResponseWriter, status int, value T) {
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(status)
	_ = json.NewEncoder(w).Encode(value) // it fails only if the browser has left
}
