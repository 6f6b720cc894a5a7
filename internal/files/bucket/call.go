package bucket

// This file repeats requests, and decides which failures may pass.

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws/retry"
	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/smithy-go"

	"baton/internal/connect/transport"
	"baton/internal/core/fault"
	"baton/internal/core/printable"
	"baton/internal/system/progress"
)

// call makes a request until it succeeds, is refused for good, or ctx ends. An error says what was to be done to address.
func call[T any](ctx context.Context, c *Client, action, address string, request func() (T, error)) (T, error) {
	tracker, renewed := progress.From(ctx), false
	var lapsed error
	result, err := progress.Await(ctx, tracker, func() (T, error) {
		began := time.Now()
		result, err := request()
		if err == nil {
			tracker.Advance(0)
			return result, nil
		}
		failure := fmt.Errorf("%s %s: %w", action, printable.Text(address), refusal{err})
		if !c.keys.haveLapsed(err) {
			return result, classify(failure)
		}
		if !renewed {
			c.keys.renew(ctx, began)
			renewed = true
			return result, fault.Later.Wrap(failure)
		}
		lapsed = fault.WithHint(fault.Later.Wrap(failure), "renew the keys, and run the same command again")
		return result, nil
	})
	return result, cmp.Or(err, lapsed)
}

// callSlow is [call] for work that shows no progress. The clock of a timeout stands during each try, until one has run
// out of time. So it runs between the tries, and for a server that hangs.
func callSlow[T any](ctx context.Context, c *Client, action, address string, request func() (T, error)) (T, error) {
	hung := false
	return call(ctx, c, action, address, func() (T, error) {
		if !hung {
			defer progress.From(ctx).Busy()()
		}
		result, err := request()
		hung = hung || ranOut(err)
		return result, err
	})
}

func ranOut(err error) bool {
	return errors.Is(err, os.ErrDeadlineExceeded) || errors.Is(err, context.DeadlineExceeded)
}

// callCopy is [callSlow] for a copy of some bytes. Copies share the server's disks, so only a few large ones go at once.
func callCopy[T any](ctx context.Context, c *Client, address string, bytes int64, request func(context.Context, func(*s3.Options)) (T, error)) (none T, _ error) {
	bytes = min(bytes, copyBytes)
	if c.copying.Acquire(ctx, bytes) != nil {
		return none, context.Cause(ctx)
	}
	defer c.copying.Release(bytes)
	limit := c.copyTime
	return callSlow(ctx, c, "keep a copy of", address, func() (T, error) {
		trying, cancel := context.WithTimeout(ctx, limit)
		defer cancel()
		result, err := request(trying, func(o *s3.Options) { o.HTTPClient = c.patient })
		if ranOut(err) {
			limit *= 2
		}
		return result, err
	})
}

// errUnsound marks an answer that contradicts its request, and would do so again.
var errUnsound = errors.New("the server's answer can't be used")

var (
	// passing are the SDK's own lists. It also marks the refusal of a wrong clock, and signs the next try by the server's.
	passing = retry.IsErrorRetryables{retry.RetryableError{}, retry.RetryableErrorCode{Codes: retry.DefaultRetryableErrorCodes}, retry.RetryableErrorCode{Codes: retry.DefaultThrottleErrorCodes}}
	// lasting are the refusals of a join or a copy. Those may come inside an answer of 200, which the SDK calls a 500.
	lasting = []string{"AccessDenied", "BadDigest", "EntityTooLarge", "EntityTooSmall", "InvalidArgument", "InvalidObjectState", "InvalidPartOrder", "InvalidRequest", "NoSuchBucket", "NoSuchKey", "PreconditionFailed"}
)

// classify gives a request's error the class [fault.Later] if a repeat may succeed.
func classify(err error) error {
	status := statusOf(err)
	switch {
	case errors.Is(err, errUnsound), errors.Is(err, errChanged), errors.Is(err, transport.ErrProxyRefused), transport.IsForbidden(err), fault.Local.Has(err),
		errors.As(err, new(*tls.CertificateVerificationError)), errors.Is(err, http.ErrSchemeMismatch), errors.As(err, new(tls.RecordHeaderError)):
		return fault.Local.Wrap(err)
	case status == http.StatusNotImplemented, status == http.StatusInsufficientStorage, status >= 500 && (isGone(err) || hasCode(err, lasting...)):
		return fault.Local.Wrap(err)
	case status < 300, status >= 500, status == http.StatusRequestTimeout, status == http.StatusTooManyRequests, // below 300, the answer was lost or cut
		hasCode(err, "IncompleteBody", "OperationAborted"), passing.IsErrorRetryable(err).Bool():
		return fault.Later.Wrap(err)
	}
	if response, has := errors.AsType[*awshttp.ResponseError](err); has && status != http.StatusForbidden && status <= http.StatusBadRequest {
		if region := response.Response.Header.Get("X-Amz-Bucket-Region"); region != "" {
			return fault.WithHint(fault.Local.Wrap(err), "the bucket's region is "+printable.Text(region)+": set AWS_REGION to it")
		}
	}
	if status == http.StatusForbidden || status == http.StatusUnauthorized {
		return fault.WithHint(fault.Local.Wrap(err), "check the keys, what they may do, and this machine's clock")
	}
	return fault.Local.Wrap(err)
}

// A refusal is an error of the SDK, in the server's or the system's own words.
type refusal struct{ error }

func (r refusal) Unwrap() error { return r.error }

func (r refusal) Error() string {
	if api, is := errors.AsType[smithy.APIError](r.error); is {
		return printable.Text(strings.TrimSuffix(fmt.Sprintf("the server answers %d %s: %.200s", statusOf(r.error), api.ErrorCode(), api.ErrorMessage()), ": "))
	} else if failed, is := errors.AsType[*url.Error](r.error); is {
		return printable.Text(failed.Err.Error())
	}
	return printable.Text(r.error.Error())
}

// statusOf returns the HTTP status of a failed request, or 0.
func statusOf(err error) int {
	if response, has := errors.AsType[*awshttp.ResponseError](err); has {
		return response.HTTPStatusCode()
	}
	return 0
}

func hasCode(err error, codes ...string) bool {
	api, is := errors.AsType[smithy.APIError](err)
	return is && slices.Contains(codes, api.ErrorCode())
}
