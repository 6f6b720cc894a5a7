package gateway

import (
	"net/http"
	"slices"

	"golang.org/x/time/rate"
)

const paceBytes = 16 << 10

// paced limits all replies of next together to so many bytes a second. Anyone may ask a gateway for the network's
// file, and that must not take the bandwidth from its users.
func paced(next http.Handler, limit int64) http.Handler {
	limiter := rate.NewLimiter(rate.Limit(limit), paceBytes)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		next.ServeHTTP(pacedWriter{w, r, limiter}, r)
	})
}

type pacedWriter struct {
	http.ResponseWriter
	request *http.Request
	limiter *rate.Limiter
}

func (w pacedWriter) Write(p []byte) (written int, _ error) {
	for step := range slices.Chunk(p, paceBytes) {
		if err := w.limiter.WaitN(w.request.Context(), len(step)); err != nil {
			return written, err
		}
		n, err := w.ResponseWriter.Write(step)
		if written += n; err != nil {
			return written, err
		}
	}
	return written, nil
}

// Unwrap is for [http.ResponseController].
func (w pacedWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }
