package bucket

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"sync"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
	"github.com/aws/aws-sdk-go-v2/config"
	"github.com/aws/aws-sdk-go-v2/feature/ec2/imds"
	"github.com/aws/smithy-go/logging"

	"baton/internal/core/fault"
)

const (
	metadataVariable = "AWS_EC2_METADATA_DISABLED"
	keysHint         = "set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or AWS_PROFILE; on a cloud machine with a role, set " + metadataVariable + "=false"

	// renewEarly is how long before their end keys are renewed. A failure of their source is borne for that long.
	renewEarly = 5 * time.Minute
	// renewPause is the time after such a failure until the source is asked again.
	renewPause = 10 * time.Second
)

// loadSettings asks the cloud's metadata service only if the user has switched that on.
func loadSettings(ctx context.Context) (aws.Config, error) {
	metadata := imds.ClientDisabled
	if strings.EqualFold(os.Getenv(metadataVariable), "false") {
		metadata = imds.ClientEnabled
	}
	settings, err := config.LoadDefaultConfig(ctx,
		config.WithEC2IMDSClientEnableState(metadata), config.WithDefaultsMode(aws.DefaultsModeLegacy), // the mode "auto" asks that service too
		config.WithDefaultRegion("us-east-1"), config.WithLogger(logging.Nop{}),
		config.WithHTTPClient(awshttp.NewBuildableClient()), // which gets AWS_CA_BUNDLE
		config.WithCredentialsCacheOptions(func(o *aws.CredentialsCacheOptions) { o.ExpiryWindow = renewEarly }))
	if err != nil {
		return settings, fault.Usage.Errorf("AWS's settings can't be used: %w", err)
	}
	return settings, nil
}

var errNoKeys = errors.New("there are no keys for the bucket")

// A keyring gives the keys of AWS's settings, which the SDK reads only once.
type keyring struct {
	mu       sync.Mutex
	source   aws.CredentialsProvider
	loadedAt time.Time
	last     aws.Credentials
	failure  error // of the source, or nil
	failedAt time.Time
}

// Retrieve implements [aws.CredentialsProvider].
func (k *keyring) Retrieve(ctx context.Context) (aws.Credentials, error) {
	k.mu.Lock()
	source, rests := k.source, k.failure != nil && time.Since(k.failedAt) < renewPause
	k.mu.Unlock()
	var keys aws.Credentials
	var err error
	if !rests {
		keys, err = source.Retrieve(ctx)
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	switch {
	case err != nil && ctx.Err() != nil:
		return keys, err
	case err != nil:
		k.failure, k.failedAt = err, time.Now()
	case !rests:
		k.last, k.failure = keys, nil
	}
	if k.failure != nil && (!k.last.CanExpire || time.Since(k.last.Expires) > renewEarly) { // the SDK has taken that off their end
		return keys, fmt.Errorf("%w: %w", errNoKeys, k.failure)
	}
	return k.last, nil
}

// haveLapsed reports whether a request has failed because its keys have expired, or could not be renewed.
func (k *keyring) haveLapsed(err error) bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	return errors.Is(err, errNoKeys) || hasCode(err, "ExpiredToken", "TokenRefreshRequired") ||
		k.last.SessionToken != "" && hasCode(err, "InvalidAccessKeyId") // MinIO forgets such keys
}

// renew reads the settings again, where a login may have put new keys, unless that was done after some time.
func (k *keyring) renew(ctx context.Context, after time.Time) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.loadedAt.After(after) {
		return
	} else if settings, err := loadSettings(ctx); err == nil { // or else the next try fails as the last did
		k.source, k.loadedAt, k.failure = settings.Credentials, time.Now(), nil
	}
}
